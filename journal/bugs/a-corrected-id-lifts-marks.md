# Correcting a contact's id lifted its marks

**Found by.** A model, using the page in a browser at `aeb6ae80`.

**How it showed.** A withdrawn bill and one with a pay day were set off under the corrected id.

**Cause.** Marks were kept by the id alone.

**Fix.** If a marked invoice goes just as another comes with its number, and with its amount or its partner's name, that takes over its marks. After a sending in between that has neither, only the number is left to compare, and for 30 days the firm is [asked](../reading-files/asking-once.md).

**Tests.** `marks_follow_their_bills_when_a_contacts_id_is_corrected` and `marks_follow_their_bills_although_a_sending_had_them_under_neither_id`.

**Cost.** A coincidence holds an invoice back.

# A credit note that names no invoice lapsed after one run

**How it showed.** Found by a review of the clients, by reading, and then shown on real servers. E-invoice 41 is credited by a note that does not name it, and is issued anew as 44. Both were held back. After they had sat out a run, both were offered, though they are one debt.

**Cause.** Such a note held invoices back only while a setoff was at stake. But it is not known which invoice it has cancelled, so that one stayed on the list.

**Fix.** It takes back all e-invoices with that firm until a person answers, as a note that names one takes back that one. So does a note that names a number which was never sent, if a setoff with that firm is at stake when it is judged.

If nothing was at stake, a note with an unknown number was [still believed](a-credit-note-with-a-mistyped-number.md).

**Test.** `a_credit_note_that_names_no_known_invoice_holds_einvoices_back_until_a_person_answers`.

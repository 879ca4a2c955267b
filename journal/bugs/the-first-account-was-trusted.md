# The first account that was seen was trusted

**Found by** a model, testing 63808975.

**How it showed.** A run paid the account of a withdrawn forgery, of a later copy of a bill, or one that had been corrected. A second computer trusted whichever it saw first.

**Cause.** One account was kept for each number, corrections were skipped, and known accounts were in one folder.

**Fix.** An account needs a person's word unless [the record allows it](../offers/the-record.md#accounts).

**Tests.** `record::a_withdrawn_bill_teaches_no_account`, `a_copy_or_a_correction_…` and `a_second_computer_knows_…`.

**Cost.** If a new supplier's documents disagree, none of its bills is paid without `--new-account`.

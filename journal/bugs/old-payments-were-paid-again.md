# Old payments were forgotten, and paid again

**Found by** a model, testing 63808975.

**How it showed.** A non-member's bill was paid again after 90 days, or after 20 without a digit in its text. A paid bill without a date returned once its bar had had no room, and one under another number once it had been out of the files for a month.

**Cause.** They were only in the book.

**Fix.** They are in [the record](../offers/the-record.md) for good, and a computer that lacks it asks.

**Tests.** `record::a_non_members_bill_is_asked_about_after_any_time`, `a_paid_debt_that_returns_…`, `a_computer_that_lacks_the_record_…` and `a_payment_outlasts_servers_…`.

**Cost.** Monthly rent is asked about once. Weekly wages, which were asked about each week, are too.

# Tryton's own proposal paid nothing

Found by a model, testing 63808975.

**How it showed.** If the connector ran between Tryton's pain.001 and `pay`, the bill was gone from the book.

**Cause.** It sent `amount_to_pay`, which is net of payments that are only ordered.

**Fix.** It sends the bill with those added again, and the status `payment ordered`. That is a doubt which stops offers and runs by the day, and which a proposal answers. The mark of a direct debit would not do, since that must stop proposals.

**Test.** `test_paying.py`, and the scene `a_bill_whose_payment_is_ordered_is_not_offered_until_its_list_says_otherwise`.

**Cost.** A bill with a part ordered is not offered for the rest meanwhile. The queue and the backup have one more field and doubt.

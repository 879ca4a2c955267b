# A connector booked a run again that was booked by hand or by import

**Found by** a model that read the code and documents of `aeb6ae80`.

**How it showed.** The guide told firms not to do that. Each setoff was then entered twice.

**Cause.** Only the first call asked about runs that the ledger has no record of.

**Fix.** Before each booking the ledger's amounts are compared with the statement. If one invoice has fallen by just its setoff, or all by at least theirs, the connector asks. Unallocated credits count as a fall. It sends all the same, so that paid bills leave the book.
Looking for the text `Gridlock run N` was the other option. It would catch imports, but not payments that are entered by hand.

A model's check of that fix still had a run booked twice, by entering it in GnuCash's register, on no invoice. Such an entry in the clearing account, from the day before the run on, now stops the booking (`test_so_is_one_that_was_entered_in_a_register`).

**Cost.** A bill that was set off whole and is also paid before the booking looks half booked, and so gets the question. It needed a person anyway, for its refund.

**Test.** `test_a_run_that_was_booked_by_hand_is_asked_about_once`, `test_so_is_one_that_was_imported_or_is_half_booked` and `test_a_paid_bill_leaves_the_book_while_the_question_is_open`, in `bin/gridlock-firm/tests/ledgers`.

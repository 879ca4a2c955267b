# One credit note fills the backup's room for credited numbers

**How it showed.** Found by a review of [the fix that carries those numbers in a book](bug-a-bad-file-costs-a-pay-day.md), on real servers at `cb91d9b`. A supplier's credit note named 2,000 numbers, and the firm had two computers.
After each of three `recover`s, that day's new bill from another supplier was held back (`earlier_key`). With two numbers none was. Nothing is set off wrongly, and the firm is told.

**Cause.** The folder keeps each credited number until an e-invoice with that number is confirmed, which for made-up numbers is never. So all its books are cut short, and each takeover starts the question about old invoices anew.
The usual book has room for about 900 numbers, by calculation.

**Still open.** The backup could name the supplier in place of its numbers, as it does [for withdrawals](bug-watch-sent-a-withdrawn-invoice-again.md). We worked that through and did not build it.
One confirmation would then answer for all of that supplier's numbers, and a credited e-invoice that came back later would be sent unasked. That is worse than a question.

**Test.** `one_partners_credited_numbers_do_not_stop_others_whenever_a_book_is_taken_over`, which is expected to fail.

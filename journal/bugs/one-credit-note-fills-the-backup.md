# One credit note fills the backup's room for credited numbers

**How it showed.** Found by a review of [the fix that carries those numbers in a book](a-bad-file-costs-a-pay-day.md), on real servers at `cb91d9b`. A supplier's credit note named 2,000 numbers, and the firm had two computers.
After each of three `recover`s, that day's new bill from another supplier was held back (`earlier_key`). With two numbers none was. Nothing is set off wrongly, and the firm is told.

**Cause.** The folder keeps each credited number until an e-invoice with that number is confirmed, which for made-up numbers is never. So all its books are cut short, and each takeover starts the question about old invoices anew.
The usual book has room for about 900 numbers, by calculation.

**Fix.** If the numbers do not fit, the backup leaves out those of each firm and side that has over 256, or else over 16, or else any, and names that firm. The other firms' numbers stay.
A folder that takes the book over asks its question about old invoices only of the firms that are named, and its books hand that on.
It asks for each invoice. A single mark for the whole supplier would have let one confirmation answer for all its numbers.

That supplier's own invoices are still asked about after each takeover, unless they are dated later. A backup of a fixed length cannot tell any number of credited invoices from new ones.

**Tests.** `one_partners_credited_numbers_do_not_stop_others_whenever_a_book_is_taken_over` and `after_a_book_without_room_…`, in the client's `folders.rs`.

A review attacked the fix on real servers with a credit note for 3,000 numbers and two takeovers. It held, and the books kept their length. But its new format [lost an earlier book's pay days](a-takeover-dropped-three-things.md) without a word, which is fixed.

# A corrected or credited e-invoice was set off twice

**How it showed.** An e-invoice of 1,000.00 was set off, and the supplier corrected it to 900.00. The correction went in whole, so 1,900.00 was set off on a debt of 900.00.
Both firms read the same file and made the same mistake. The same happened with a credit note and a new invoice, and with the old number under a new date.
An invoice that was corrected and then credited was sent if the credit note's file came first.

**Cause.** Setoffs are remembered by number. The importer forgot what a correction replaces and kept one amendment for each invoice, and the client took another date of issue for another invoice.

**Fix.** Following the references was rejected: a link of a chain may be in no file, and the original may be in a run that is still being cleared, whose setoffs the servers take off by number.

- An e-invoice of type 384, or one that names an earlier invoice, is left out, and `watch` tells of it.
- Every credit note and correction that is seen is kept in the firm's folder. If what it names was set off, or is in a book that may still be in a run, whatever may replace it is held back:
  all invoices of that firm and side after a credit note, and a ledger's row with its number after a correction. That ends when the amount shows the run as booked, or when a person confirms after having been asked.
- A number that comes back with another date is held back unless its setoffs are booked, or a person confirms that it is a new debt.

**Found by review.**

- `send --add` left a credited or corrected invoice in the book, and did not hold back a replacement that had been added before its credit note. It now withdraws the one and marks the whole list.
- After `recover`, the next listing released what had been held back, since the new folder had seen no credit note. The book now [carries whom credit notes concern](credit-note-passed-over.md).
- `--as-stated`, given for one amount, also confirmed as a new debt any number or date that came with the same files. Now it does so only for one that has been listed before, and so asked about.

What is billed anew without such an e-invoice has [a page of its own](debt-billed-anew.md).

**Tests.** Those in `bin/gridlock/tests/cooperative/twice.rs`,
and `an_invoice_that_was_corrected_and_then_credited_is_left_out_in_any_order` in `crates/bookkeeping`.

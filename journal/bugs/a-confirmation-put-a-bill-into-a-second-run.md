# A confirmation put a bill into a second payment run

**Found by** a model, reading the rules.

**How it showed.** A run paid 1,000.00, and the ledger had not booked that. The program said "If it is open, run `confirm --open AMOUNT`". With the ledger's amount, the next run paid it again.

**Cause.** One command served two meanings: "this is the rest", and "the bank has returned the transfer". The first is often said from a ledger that is behind.

**Fix.** No confirmation is for more than a run has left. The bound comes from the row, and else from the record, so it outlasts a new key and an earlier confirmation. Only `withdraw --undo` by the bill's number, or cancelling the run, ends it. A number with another date of issue is another debt.

**Not chosen.** The bound could end once the files have shown the payment. But an old copy of an export looks like a returned transfer.

**Tests.** `no_confirmation_puts_a_bill_into_a_second_run_until_it_is_undone` and the one after it.

**Cost.** A returned transfer, and an undated number that is used again, take two commands. The page has only the second, so there the transfer is repeated at the bank. The record has one more kind of entry.

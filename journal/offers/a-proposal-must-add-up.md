# A proposal must add up

**A transfer pays bills only if every document that it names is a row of the book, and they add up.** One check of counts, sums and remittances runs before a proposal is read, and after any pain.001 is made.

## The problem

A model that tested 63808975 with made-up and public payment files found these. Most were silent.

| What happened | Cause |
|---|---|
| A remittance had the ledger's voucher number, or `RE 1001`. That number was taken out in place of the bill, and a second run paid the bill again. | Any structured number was believed, without a look at the book. |
| The firm's own invoice was netted as a credit, and then set off again. | Any `CREN` passed for a supplier's credit. |
| 858.71 were paid where 400.00 were owed. | A credit in the text was spread over two bills as a discount, and the share of the bill that was set off was lost. |
| A factor or a payment service got a member's bill 712 whole, and the night set it off too. | Numbers under four digits were ignored for non-members. |
| A non-member's transfer was lowered by the setoff of a member with the same name but for its legal form, or was left out. | A likeness of names was added to the firm's own answer. |
| Control sums of 1,450.00 were mended, and 5,500.00 went out. | They were overwritten without being read. |
| A transfer fell, and its remittances did not. | Those without a number were not tied to their bills. |
| A name reached the bank with U+FFFD in it. | The decoder's errors were dropped. |
| Version 2 and Italy's dialect were taken for no proposal. | It was known by one element's name. |
| 4,000 suppliers with one number took 7 s. | Each transfer collected every firm's invoice of that number. |

A model's review also found that our own file kept ISO's schema and not SEPA's rules: it had any script, any country, and national references as free text.

## Options

| Question | Chosen | What lost, and why |
|---|---|---|
| A structured number that the book lacks | Left out | Falling back on the text would pay the voucher's case. But the number may be that of a second, unsent bill of the same amount. |
| A number that only holds the bill's | Taken only at just the bill's amount | Taking it at any amount reads `1001-A` as `1001`. |
| The firm's own invoice as a credit | Left out | Taking it out too needs a second kind of mark, for a rare file. |
| A shortfall on several bills | Left out | Any spreading is a guess about which bill was lowered. |
| A non-member's transfer with only a bill's amount | Passes | Rents and wages are round sums, and so are bills. It would be asked about in most runs. With the bill's number too it is left out, and with a number or a supplier's name alone it is asked about. |
| A short number in the end-to-end id | Ignored | Ledgers count their transfers there. |
| A transfer that leaves or enters the EEA | Left out of our own pain.001 | It needs addresses, which we do not keep. One within a single other country goes without the mark `SEPA`. |

## What it costs

A proposal no longer pays a member's bill that was never sent, a discount on several bills, or a credit note that is only an e-invoice. Each is named. Names lose their accents in our own file.

The rules of SEPA and of the national references are from a model's knowledge and secondary sources. No bank has seen a file.

## Tests

`crates/bookkeeping/tests/payment_files.rs` has a test for each row above but the last. Five scenes of payment runs expected `credit_taken` or a payment for transfers that the book does not explain, and now expect `unclear_transfer`.

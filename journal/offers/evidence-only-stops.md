# A bank entry is evidence, and explains nothing

2027-01-10.

## The problem

Up to `3c86571f` the reader decided which invoice a payment was for, and what was left of it. That took seven files and 1,592 lines in `bookkeeping/bank`: names by likeness, a verdict for each payment, shares of joint payments, returns. The sheet then kept sums, days and mentions, so that this outlived its statement.

Each verdict was a guess that *explained* a payment, and an explained payment stops nothing else. A model's tests on seven real servers found eight more ways in which that went wrong, after many had been mended one by one:

| What happened | Truly | The program |
|---|---|---|
| 400 of 1,000 went to the mill's owner | 600 open | 1,000 set off |
| An added statement paid an order the day before its invoice | 0 | 1,000 set off |
| An added row of 1,800 had the number of a bill of 1,000 | 0 | 800 set off |
| A return named no invoice | No refund | 100 |
| One e-invoice of a joint payment was filed away | No refund | 200 |
| A refund had been paid back | No refund | 300 |
| A file of payments was saved anew and added again | No refund | 200 |
| An added credit was corrected | No refund | 260 |

The verdict was also reached while reading, against the setoffs that this computer had fetched. So `watch` and the page weighed against an old state.

## What replaces it

The reader gives `Evidence`: a side, a firm if that is known exactly, the numbers named, an amount and a day. The rule judges it when the book is saved. The reader looks at the sheet only for the names and numbers of its invoices.

A few guesses remain, since the old tests had inputs that the plain design lets through. Each can only turn evidence that fits into evidence that does not:

| Input | Under the plain design | The guess that stops it |
|---|---|---|
| 250 with the number of a bill of 1,000, beside a bill of just 250 | It fits the first, and the paid one stays on offer | Another bill of that firm has just its amount |
| 441 for "300 pallets", beside bills 300 and 4711 | It fits bill 300 | A bare number of under four digits, a year or a month fits only with just its amount |
| A payment service that is no member pays "at Albers" | Passed over | Its text has a member's name or number, or it has a bill's amount |
| 600 for a bill of 1,000, net of a sale of 400 | The sale stays on offer | It falls short by just what is owed the other way |

The reader compares amounts as issued, and the rule [what setoffs have left](telling-payments-apart.md#remainders).

## Options that lost

- **Matching a text's numbers while reading.** It is the smallest change, but a second computer may not know the newest bills. So each word that could be a number goes to the rule too.
- **Handing the rule every run of up to ten words.** That finds numbers with spaces in any book, but by calculation makes about 300 strings of a text of 140 characters. Runs are looked up among the known invoices, and only single words are passed on.
- **An id that includes the party.** An answer to "who is this?" would then make the entry news again, which is wanted. But a party also becomes *unknown* again once its last e-invoice is filed away, and every old entry would then stop the side. The id has no party, and the rule notes whether one was known.
- **Passing over rent, cards and wages by their words,** as before. That is a guess which explains, so only the bank's codes count now. It costs one `contact --not-a-member` for each shop and landlord. We have no real statements by which to count those.
- **Stopping a side for every unreadable row.** `--despite-errors` would then send nothing. A row stops its side only if its amount has the sign of a credit. An unsigned credit in a row of the wrong width is still missed, after a person has been shown that row.
- **Dropping batches that a camt.054 lists.** The design deletes that, but then each payment run stops a side. It takes twelve lines, and goes by the bank's ids and the exact sum, no longer by the day.

## Wrong guesses

- A credit note's own names were first learnt like an invoice's. A note under an unknown tax number then vouched for itself, and nobody was asked. An existing test caught it.
- `send --add` first read its files again after the fetch, to know the newest book's names. Servers could have timed that. The rule now matches the words of an unknown party too, so one reading is enough.
- We expected the rule to end the false refund from an old export of only credits. It did for a folder, where the old file is superseded. Named beside the new one, it still showed 700. Credits from an earlier sitting now show no refund.

## Files that cannot be read

At first only an unreadable *entry* was evidence. An unreadable *file* kept new invoices out and left the old ones on offer, so a credit note that was cut off left its bill of 1,000 there. Four tests even asserted that. Now each such file is evidence on both sides, known by its contents.

| Option | Verdict |
|---|---|
| Only files that look like a note or a statement | A guess that explains. MT940 looks like a table with unknown columns, and a cut-off ZUGFeRD note like any PDF. |
| Wait only while the file is there, as for a list's unclear row | The error says "take it out", which would bring the credited bill back. And a confirmed row would not wait for a second file. |
| Evidence that does not fit | Chosen: it needs no change to the rule. A stray PDF costs a `confirm`, and so do the e-invoices of the next 90 days. We have not measured how often that happens. |

A copy of an e-invoice that says "Paid in full" is a payment of nothing that quotes its number. So it always fits, and leaves no mark where no other copy is known. As a closed row it would also have taken out the ledger's row, from which its message tells the firm to take it.

## What it costs

An e-invoice that is overpaid shows no refund. Its account waits, and the message names the payment. `MUELLER MUEHLE` is no longer `Müller Mühle`, until the firm says so once. A second instalment stops its account.

The code that lost is `crates/bookkeeping/src/bank` at `3c86571f`.

# A review of forgotten bills, refunds and units

A model that wrote none of this code read the firms' side from 3e5e08e9 to e40b969f, and tried it as a user. It wrote the mends 87269689 and 71b707f4 itself. No person has checked any of it.

## Findings

| Finding | Since | State |
|---|---|---|
| **A false refund.** A forgotten or late e-invoice took up none of the credit note that came with it. With 100 billed, 30 credited and 1 open elsewhere, the firm was told that it was owed 29. | 2f8f2e8f | Fixed: it takes the credit up unless it is known to have been paid first. `a_note_beside_a_forgotten_einvoice_shows_a_refund_only_if_that_was_paid_first` |
| **A bill that had left the ledger was offered in full as an e-invoice.** Its trace was read only once some e-invoice had been forgotten. | Older | Fixed: `a_bill_that_has_left_the_ledger_does_not_return_as_an_einvoice` |
| **Yen were read as euros** in a header, a column or a sum's label, and so was `USD` beside a heading in a full column. | c9d585e6 | [Fixed](../bugs/a-titles-own-words-are-not-understood.md) |
| A refund that rests on a run in doubt was replaced by one question from `watch`. Even after a person's "not booked", the next watched export hides it again. | 2f8f2e8f | `status` now keeps asking. `clients` and the page show neither the refund nor the question. Booking the run shows the refund. |
| `EFT`, the town Dobra, and every name under `Dénomination` drew a question. | c9d585e6 | Fixed. `Saldo (D/H)`, `Importo (IVA compresa)` and a heading such as `Jean Leone` are still asked about once. |
| In `watch`, the comparison with the last book lies between two requests, and now takes the longer the more has changed. Rounding to 0.5 s hides that in all but very large books. This is by reading. | dd124bf6 | Added to the known issue on pauses |

A pay day would also have kept the false refund away, and held back other invoices to cover the credit. But an undo does not lift a pay day, so they would have stayed out after it.

## Still misread

Both were [mended afterwards](../bugs/unlisted-due-dates-and-instalments.md), and so was the display of a run in doubt.

- **Due dates in an unchosen column** are lost without a word if its header is not listed (`Vto.`), or if they are day numbers under `Due`, which may be amounts. The bill then does not drop out before it is paid. `columns --due` reads such a header.
- **A second instalment** with no firm, number or date passes for a sum, if it equals the rows above it. Before c9d585e6 it was an error. Too little is then sent.

## On real servers

Seventeen pairs of firms played one story each over three nights, both firms erring alike. Among them were a false "booked", a restored folder, a new folder, exports after e-invoices and the reverse, an undo after a setoff, a reissue during a run in doubt, and Gridlock's own camt.053 among the files.
Four pairs began with the program of f74d5809, three of them with numbers that are now spelt otherwise (`Fra. 42`, `42.0000`). Nothing was set off twice, and no paid or withdrawn bill at all. Stories that need a month ran only in process.

About 120 made-up tables were read by 3e5e08e9 and by the new program, and the results compared. That is how the lost units were seen.

## Are the changed tests as strict?

| Test | Verdict |
|---|---|
| A settled e-invoice, and an old withdrawal under a cut quota | The same steps, and they now pass |
| A statement imported twice | Stricter: three runs, both formats, and the ledger checked after each refusal |
| A watched export on real servers | It expects a question where it expected a refund, as the product now does. Its amounts are as before. |
| A unit is told from a town | Still expected to fail, with `Pula`. `Tugrik` has moved to a test that passes. |
| The promise check's entries of a statement | As strict: the exact list, with one zero |

No new test waits for time to pass or draws unseeded numbers. The search has no oracle for forgotten e-invoices or runs in doubt, and passed with both faults at the top of the table.

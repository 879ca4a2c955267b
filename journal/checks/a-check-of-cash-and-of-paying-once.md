# A check of cash, and of paying once

10 January 2027. A model that had written neither read the guides and the code of [cash](../offers/cash.md) and of [the latest fixes to payment runs](../offers/paying-once.md). It then played about 30 scenes of the real commands against the in-process cooperative, and played them again on the fixes.

## Cash

No cent of a deposit was spent twice within the argument's assumptions. Reading showed nothing new that servers see.

| Find | Shown by | Now |
|---|---|---|
| A pay-in of 900 was corrected to 600. The earlier file was then taken again on a second computer, and offered 900. | A scene | Mended |
| A connector took the net line for a setoff with the fund as a partner. The credit that this leaves gave "You owe B a refund of EUR 450.00". | The connectors' shared code, and a scene with such an export | Mended: connectors stop at such a run |
| An invoice with the net line's number and name passed for it and got no notice, also at a firm without a fund. | Reading | Mended |
| A pay-in that had said "not saved" was sent later. Repeating it gave 700 for 650, so the deposit no longer matched the fund's. | Two scenes | Mended |
| A refused joining, and leaving, kept undue bills out. | Two scenes | Mended |
| `watch` without files did not renew a deposit. | Reading | Mended |
| A row `Total`, or an id that a spreadsheet has made `1.23457E+11`, opens an account for good and counts in the sum of deposits. | A scene | Open. The guide warns of rows of sums. |

Our scene for the third find set nothing off, so it failed for the wrong reason. We noticed when it still failed on the fix. The fix's own test sets the invoice off.

By reading, a pay-in still counts twice in the user's own book if it was saved unheard, and is repeated only after another sending. A second pay-in has the same commands. The fund's book is not touched, so the deposit only takes no part.

**What held**

- Sixteen files of a fund. A byte order mark, CRLF and blank lines changed nothing. Semicolons, decimal commas, a header in capitals, rows of empty cells and `6E2` got an error with its line. A formula as an id came out as letters and digits.
- A fund's backup had the same length with 2,048 empty accounts as with 2,048 of the longest ids and random totals.
- A new key beside a closed run: the postings were right, and the pay-out waited for that run.
- `fund` beside another program in its folder failed, and its file was not taken later.
- The net line as text, CSV, JSON, camt.053 and OFX, and `pay` and a notice after such a run.

**Wrong guesses.** We expected a run with bills on one side only to change what `watch` and `pay` take as booked. A firm with cash and one with a sale got the same answers. We also expected old charters to admit a book after its cutoff, which would release a pay-out too early. That refusal is the same in every version.

## Payment runs

Each of these was shown by a scene. [The first nine are mended](../offers/paying-once.md), and our scenes bear that out.

| Find | What happened |
|---|---|
| A payment service is paid for two bills, or for one less a discount | The transfer passed whole, and the bills stayed on offer. |
| After a restore, a bill that only a lost book had | It went into a second payment run, or got its full figure although a lost run had set it off. |
| A new key, and then `withdraw --undo --all` | A run's bills were offered, and went into the next run. |
| A non-member is paid, and then joins | Its bill was offered, and paid again. |
| An e-invoice of 1,000 with a setoff of 100 and a credit note of 200 | One run paid 500 if an export listed that note too. A proposal also took the note off another bill, before or after. |
| Plain `pay` by a table that is net of a credit | A run by the day took that credit again. |
| `Bill 71` and then `Bills 71, 72`, and four more such pairs, to a non-member | The second passed unasked. |
| A credit that the export lists without a number | A proposal took it again under its number. |
| A credit off two bills that a text names | It passed as a discount, after a run had taken it. |
| **The ledger renumbers a bill that is in a run** | It is offered and paid again, even with the same amount and date. **Open:** see the last test of `bin/gridlock-firm/tests/scenes/renumbered.rs`. |

The fifth came from a fix of the same day, which lowered a figure beside the list of taken credits.

**What held**

- Two computers that race with proposals, a cancellation that is late, and one that is repeated.
- Two credit notes on one e-invoice at once.
- A restore, followed three times by `confirm --all` or `withdraw --undo --all`, with and without a second computer.
- A paid bill under another firm's id, and a twin beside it.
- An old proposal, as it was and made anew, 1, 40 and 100 days after its payment was booked.

## Not tried

Real servers, the page, Tryton and GnuCash themselves, an office's commands, the manager's report with a fund's totals, and a fund of more than 2,048 users. We wrote no random search. Nobody looked at how a user's very large limit affects the solver's precision.

# Cash through a fund

## The problem

10 January 2027. A setoff needs a circle, and most debts lie on chains. An ordinary night clears 1.3% of what is open, and supply chains 4%. A little cash at one end of a chain would discharge all of it.

## Options

| | Verdict |
|---|---|
| Firms pay each other directly, as a run says | No. That shows strangers to each other. If one payment fails, a final result must be undone, or a creditor holds a claim on a stranger. |
| Arcs with costs in the circuit | Not built. It changes the trusted core, for what two plain rows already give. |
| Credit from the fund | That is the bank's risk, and it can list it as paid in. |
| **A fund as one more member, with a *deposit* and a *room* for each user** | Built. The circuit, the servers and the five promises are as they were. |

A run sets an unused deposit off against its own room. So every optimum uses all deposits, the fund's rows add the same to each, and the circuit's optimum is the best use of cash. That needs a room of at least the deposit.

The design's trials came first. On real servers a deposit of 600 discharged 1,000 along a chain. Rehearsed with 4,000 firms and deposits of 1%, `tiers` went from 4.0% to 8.5% and `nightly` from 1.3% to 6.2%, both optimal to the cent. A model over months, with assumed habits, gave the share of invoiced debt that its debtor never pays by transfer:

| | `market` | `tiers` |
|---|---|---|
| No cash | 27.1% | 3.8% |
| All payment runs go through a fund, with a second run | 40.1% | 29.8% |
| A quarter of the firms do so | 30.0% | 11.1% |
| All do, and bills wait until six days before they are due | 35.4% | 29.2% |

## A cent is spent once

A user may be hostile, and match whatever the fund lists. So only the fund's book may be relied on. Let *F* be what a user has paid in plus its postings, *A* all that it has asked for, and *R* ≤ *A* what has been released. The claim is *F* ≥ *R*.

1. A book that accounts for run *p* lists a deposit of max(0, *F*(*p*) − *A*). Both rows keep one reference for ever, so servers subtract all that later runs took from that deposit, under whichever book. No run therefore takes *F* below that book's *A*.
2. *R* rises to min(*A*, *F*) only in a book that is made while no run is in progress. Servers refuse a book that misses the cutoff of the run that it was made for. So no earlier book is in any later run, and *R* is shown only from a saved book.
3. Every later book has *A* ≥ *R*. The sheet has *R*, and a sending is a compare-and-swap on the newest book, whichever computer made it.
4. *F* is counted from statements. The bank's sum of postings must agree, and only a new account's is taken on its word.
5. If a statement may be missing, the accounts are in doubt for good: after a restoration's gap, erased or unreadable statements, or servers that were put back. A sheet that is not believed has no accounts at all. Either way nothing is offered or released until a person restates them.

**It assumes** that a restated file is true and has every account, that a pay-in is final, and that not all seven servers are put back from old copies.

## What we chose, and what was wrong

- **Balances in the bank's file,** as the design had them. Yesterday's file on a second computer would offer what has been paid out since, and nothing could tell. Totals since opening only grow, so an old file shows itself and a repeated one does nothing.
- **Rows with a new number each day.** The rules for invoices could have carried them. But servers would not subtract a paused run from the next day's deposit, so the fund would have to stay out whenever a run was closed.
- **A room of the deposit plus the limit,** as in the trials. If the deposit does not match and the room does, the balance can pass the limit. We list the limit less the deposit, which is a hard bound. The price is that a limit under twice the deposit can cost setoffs.
- **A request that an ordinary file may lower,** down to what is released. A restatement in a sheet that was lost knows of no release, so an old file could then offer paid money again. Now a total falls only by a counted correction.
- **A restatement that drops the accounts that it lacks.** An old file could open one anew. Now it is refused.

The search missed those last two at first, when it gave only whole files of any age. Reading found them. It now also gives single old rows and cells, restates beside a closed run, and checks what could be spent, not only what is.

## A check

Another model tried to break it, in one process. It could not spend a cent twice within those assumptions, and found these. Each is mended, and has a test.

| Found | The rule now |
|---|---|
| After a pay-in was corrected downwards, the earlier file looked like a new pay-in. | A total falls only if the row's count of corrections rises, and that count never falls. |
| A connector booked the net line on the fund as a partner, which then showed as a refund. | Connectors stop at such a run, and no account with a fund shows a refund. |
| A supplier could give an invoice the net line's name and number. | The line is marked by its slot. |
| A pay-in that had failed and was repeated could count twice. | A change whose command has failed is dropped, and one that was saved unheard is recognised. |
| A refused joining, and leaving, kept undue bills out. | That follows from having an account, and is not stored. |
| `watch` without files renewed nothing. | It does. |

## Tests

- `crates/client/tests/cash.rs` plays 10,000 seeds of 300 steps against a true ledger, with the pure rule and a model of the servers. No book that can be in a run ever offers more than a true balance, and at rest the book has the true ones. `tools/planted-mistakes.toml` has three mistakes that it caught, one only with its 8,186th seed.
- `bin/gridlock-firm/tests/scenes/cash.rs` has the real commands and the servers' real rules.
- `bin/gridlock/tests/cooperative/cash.rs` has two nights on seven real servers. A deposit of 600 discharges 1,000, and each statement agrees with the postings.

## What it gains and costs

Rehearsals with deposits of 1% of each firm's debts, against OR-Tools. Each is one draw (`generate --seed 7`), without padding, and every firm is a user.

| | Cleared, without and with | Missed | Gates | Trips | MB a member |
|---|---|---|---|---|---|
| `nightly`, 4,000 firms | 1.33%, 6.14% | 0 cents | +8% | 42,213, 43,230 | 5,325, 5,599 |
| `tiers`, 4,000 | 4.05%, 8.33% | 0 cents | +10% | 41,431, 44,304 | 4,969, 5,368 |
| `nightly`, 40,000 | 1.32%, 6.14% | 0 cents | +7% | 85,512, 81,665 | 34,680, 40,268 |

An auditor's totals were two points higher, since they count the deposits twice.

At full size we rehearsed one `nightly` of 400,000 users and 8.1 million invoices (seed 7405, `--usual-slots 8`). It cleared 5.95%, where the optimum without cash is 1.37%. That took 2.12e12 gates and 199,076 trips, which is 9.4% and 3% more than without the fund, though at another commit. It was not compared with OR-Tools.

The fund's command for 400,000 users took 25 and 30 s and 1.3 GB, with a development build that shared two cores with seven real servers and a rehearsal. Its book is 30 MB. That was before any run. Each sending reads the setoffs of the last 35 runs, and we have not measured that at this size.

## What is left

- `pay --through-fund`, which would write the transfer for the bills that are due. A firm pays in by hand.
- A user's figures must equal the fund's to the cent, and nothing tells it why its deposit took no part.
- A pay-in that was saved unheard counts twice in the user's own book if it is repeated after another sending. The deposit then takes no part until the user takes over the fund's balance.
- A user can lengthen the wait of undue bills, but `off` does not end it.
- Notices omit the fund's rows, so after a restore a fund that missed a lost run has only its users' word.
- An account is never forgotten, and keeps its two slots. That holds for a mistyped id too.
- The connectors for Tryton and GnuCash cannot book the net line.

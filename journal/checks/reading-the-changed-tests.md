# Reading the tests that the new rule changed

10 January 2027. This is a model's review. It wrote neither the rule nor the changes.

## The problem

[The new rule](../offers/a-guess-may-only-stop-an-offer.md) came with many changed tests. A test that kept a bill out still had to. One that expected an offer could gain a `confirm`, if a second reader agreed. So each change since `3c86571f` was read beside its author's reasons, and the inputs that had been dropped were played against the real commands.

| Tests at `3c86571f` | In all | Changed, renamed or deleted |
|---|---|---|
| Scenes of `gridlock-firm` | 424 | 59 |
| `bookkeeping` | 222 | 63 |

The changes to the search, the promises' oracles, the fuzz targets, and the tests of connectors and browsers were read, but not counted or run.

## The verdict

32 scenes gained a `confirm`, and all are agreed. Each follows a rise, a vanished credit, a change to e-invoices, or evidence that does not fit. No fault test's limits, timing, workload or seed changed. Ten changes were weaker, and the reading ended before the rule's last mends:

| What was weaker | The product | Now |
|---|---|---|
| No test compared a payment with remainders | **Wrong** | Mended, and tested in `scenes/entries.rs` |
| Two payments that only the bank's references tell apart were dropped | **Wrong** | Likewise |
| Eight scenes lost their refund, and none showed that a list then has it | **Wrong in one case** | Mended. `scenes/refunds.rs` has the other cases. |
| The reader's tests judge by a 25-line copy of the rule | Right on the kinds tried | `scenes/entries.rs` plays them against the rule |
| Two scenes that kept a credited bill out went with their button | Right | Back, by the commands |
| A statement that is added again no longer holds back a bill added in between, and that was not asserted | Right: evidence counts once | Asserted |
| The scene of all doubts skipped an undo, and no longer checked that no question remains | Right | Back |
| Four scenes no longer checked that their sending succeeds | Right | Back |
| No test ticked the page's "These files are up to date" | Right | A scene sends with it. No browser test does. |
| The search takes any setoff as the cause of a question about a remainder | Not checked | Left to the search |

Two bills that were held back are now offered, and that is agreed. Each comes after a payment that has just the number and the amount of another open bill. The promises' oracles allow a whole account to wait, as the rule says.

## What was wrong

- **A paid remainder stayed on offer.** Of a bill of 1,000, 300 was set off. Then 700 went to a payment service, or under the number of a larger bill. The guess "another bill has just that amount" knew only amounts as issued, and so did the one for net payments. The old reader knew remainders. Now the book's remainders count too. They are read before the fetch, so that servers cannot time the reading. So a mistyped number was still missed by a computer that had not fetched that setoff, [until the rule took that over](../offers/telling-payments-apart.md#remainders).
- **Two payments were taken for one.** They had one day, amount and text, in two statements. To call them the same is a guess that explains. They are now two if statements that are given together have different references for them. To put the reference in every id lost: a camt.054 and its statement would then stop the account for each payment. [Later the sheet kept the references](../offers/telling-payments-apart.md#equal-payments), so statements need not come together.
- **A list's credit alone showed no refund after e-invoices.** A list spoke for an account's former e-invoices only if it had an invoice there, or no e-invoice was sent beside it. No bill was offered wrongly, and the refund showed with that firm's next bill. Now its credits count too.

## The tools

No tool named deleted code of the rules. But four of the 39 planted mistakes no longer applied, and four functions of `tools/mutants.toml` had moved. All are found again. The four mistakes were not planted and run.

# Lives of firms

10 January 2027.

## The problem

[The rule](../offers/a-guess-may-only-stop-an-offer.md) was judged by a model in Python, which has no readers, queue or second computer, and from which the code departs in seven places. So neither its safety nor its shares were known of the product. A model that had not written the rule ported the true ledgers and the property to `bin/gridlock-firm/tests/lives`.

## The method

Each debt has a true amount, and payments, credit notes and reissues that each firm enters late. From a firm's own view the test writes CSV exports in two dialects, UBL invoices and notes, and camt.053 statements. It types `send`, `send --add`, `watch --once`, `confirm`, `withdraw` and `pay`, against `testing/in-process`. What is on offer is read from the servers' books.

A life of the search has three firms and 70 days. Firms send copies of old exports, leave out credits, name the wrong run as booked, leave paid e-invoices in their folder or put them back, confirm without a look, and pay without `pay`. Some are cut off on one day in five, and some use a second computer. A run may take until the next day.

| It must hold | Unless |
|---|---|
| No more matches than is truly owed | Each firm has given a false word, or has not yet shown its program a change. Neither excuses a number that went through `pay` or left the files. |
| `pay`'s figure is the true remainder, to the cent | The debtor has not entered a note, or gave no amount and had not sent its true files |
| After a true list, the refund is the true one. It may be less if the list does not say what is booked. | The firm has not entered all of that account |

The model only asked that a figure is not too high, and excused more. In three ways the port asks less:

- A word counts from when a book with it is admitted. Queued files that another computer's have overtaken never count.
- A bank entry that is added beside a list counts only if it is not from before that list's day, as [the manual](../../docs/what-it-reads.md#bank-statements) says.
- Runs set off circles, and not any part of any match, since a client refuses a statement whose two sides differ.

```sh
SEEDS=100..200 cargo test -p gridlock-firm --test lives -- --ignored --nocapture campaign
```

A life takes about ten seconds of one core, so this plays hundreds where the model played 5,000. Signatures are the largest part of that, and no part is over a third.

## What it found

Only about 30 lives were played with this judge, since the machine was busy. That is weak evidence: the model needed up to 886 lives to miss one of its checks. In none did too much match without an excuse, and no refund was wrong.

Seed 3003 had a wrong figure. `pay` of an e-invoice over 200.00 failed in an outage, and the next sending saved it with its figure. A credit note over 60.64 came. Repeated as its error had asked, `pay` said 200.00.
Now whatever makes `confirm` need `--open` also ends a figure that was made from the files, so `pay` asks for the amount. We did not give a lower figure, since a guess may not explain.
A list that falls after such a `pay` leaves its figure as it was. That fall may be the payment itself, and repeating must give the same answer. The search always gives a list's amount, so it does not judge that.

## Planted mistakes

Each was put into the rule by itself, and seeds were played from 0 until one failed.

| Mistake | First fails at | With |
|---|---|---|
| A bill that went through `pay` stays on offer | Seed 0 | 75.00 matches of a paid bill |
| An amount may rise or return | Seed 0 | 631.37 matches of a paid bill |
| Credits and stray setoffs are not covered | Seed 5 | 400.00 matches of 200.00 |
| All evidence fits | Seed 6 | 731.37 matches of 664.71 |

Three were not found in the nine or so lives that each got: a figure that does not wait for a closed run, one that ignores a setoff on another number, and a stranger's payment that stops nothing. No mistake in refunds was tried with today's judge.

## Are honest firms starved?

The economies are the model's. Firms have Pareto sizes and six suppliers, and there is an invoice a day for every two firms. About 5% of invoices get a credit note, 1% are billed anew and 4% are paid in parts. Each firm books and pays once a week, through `pay`. Every night clears the optimum of what matches, and days 60 to 129 count. What is set off twice is taken off.
In the *ideal*, every open debt takes part until it is paid. It has the same invoices, and each invoice has the same luck.

The model's economies have 100 firms. These have 30, since one of 100 takes over ten minutes of a core.

| Cleared of the ideal | Seed 0 | Seed 1 | Seed 2 | Our aim | The model |
|---|--:|--:|--:|--:|--:|
| Exports with a row that says what is booked, unattended | 95.4% | **94.6%** | 97.8% | 85% | 87–94% |
| E-invoices, `watch`, and one sitting a week that answers each wait | 95.8% | **93.2%** | 95.2% | 80% | 90–93% |
| The same, with only one `confirm --all` a week | 69.9% | **54.2%** | 69.7% | 80% | |

A sitting is the model's weekly `confirm`. It took 1.8 to 2.6 commands on average, some with an amount. The model's column is not of the same size or draws, so it does not show that the code clears more. These runs are from before the mend above, and the first and last rows from before the rule's later mends of that day.
All 3,432 figures of `pay` that were judged in these were true to the cent. At most 0.07% was set off twice.

**One `confirm --all` a week is not enough.** Between 18% and 32% of all open debt then waits as `does_not_add_up`, and 2% to 4% as `credited`. A credit note that does not fit stops its account, and that account's e-invoices of the next 90 days. Each of those needs `--open`, so `--all` passes over it. `pay` then also asks for the amount of about three bills in ten.
With exports the largest loss is no wait: 15% to 18% of open debt has dropped out before its due date, and at most 6% is held back.

```sh
FIRMS=30 SEEDS=0..3 cargo test -p gridlock-firm --test lives -- --ignored --nocapture shares
```

## What the older search still checks

[It](searching-a-firms-rules.md) drives `apply` and `offer` without files, and so plays 10,000 histories. Only it has thieves, lost folders and books, erased statements, sendings that are admitted late, withdrawals and pay days, several exports, lists beside e-invoices, and the upgrade. Only it asks that repeating a command changes nothing, and that no question is needless. So it stays.
Neither has other programs' layouts of files.

## Wrong guesses

- **That a life without a fault had judged refunds.** The first judge looked for `payable` where the report has `Payable`, and so saw none. A planted mistake led to a "missing refund" that was the judge's. The test in CI now asks that it has seen refunds, figures and changes from a queue.

## A longer search

10 January 2027. On the rule with all its mends, 339 lives from seed 5000 on were played, and five failed. Seeds 5021 and 5067 show a false refund, with a message that first asks whether some runs are booked.
Seeds 5091, 5132 and 5137 miss a true one. All five were [the rule's faults](../offers/refunds-rest-on-words.md), and are mended.

## Payers

10 January 2027. Release 63808975 passed the search above, and its payment runs still paid twice and dropped due bills: no life had made one. `lives/payers` plays one honest firm for 40 days, on the same ledgers and files. Its suppliers agree to every setoff, and its bank carries out every file that is not called a repeat.

It pays by the day, by its ledger's proposals, and through an office, from one or two computers. Runs are repeated and cancelled. Bills are collected, credited, billed anew, or paid in part without the program, and one supplier is no member. It gets new keys with or without its folders, the servers are restored, and it may have a deposit.

| It must hold | Unless |
|---|---|
| No transfer or offer is above the true debt | The program has not been shown a change, and no run has paid that bill |
| No run pays a direct debit, and none is on offer in the week from its day | |
| A bare `confirm` does not bring back a part that a statement has shown as paid | |
| After a run by the day, each due bill of the sent files on which anything is truly owed has been named | A computer that lacks the non-members' bills names them as a whole |
| Each proposed transfer is in the file or is named | |
| No more of a deposit is on offer than is left, and the final check refuses nothing | |

We chose one firm over more habits for the three: a life takes about 1.5 s of a core instead of ten, and with a firm that never errs almost nothing needs an excuse.

It does not play false files, outages, kills, paused runs, wrong accounts, the page, or a restore that loses a published run. A restore loses one day's books.

```sh
SEEDS=100..200 cargo test -p gridlock-firm --test lives -- --ignored --nocapture campaign_of_payers
```

### What it finds

**On release 63808975** the first form of it failed 81 of 100 lives, mostly at a non-member's due bill. With those excused, today's form fails 30 of 60: 12 pay a direct debit that has a pay day, 11 leave a member's due bill unnamed, 5 undo a part payment, and 2 pay too much. Some of the unnamed and overpaid bills come from that release's pooling of credits, where the account's sum may be right.

**On the new rules** it found three faults that are mended: a second computer named non-members' bills by its own older files, an old entry completed a confirmed rest, and [a late statement settled one](../bugs/a-late-statement-settled-a-confirmed-rest.md). Seed 18 shows [a fourth](../bugs/a-setoff-booked-after-a-confirmation.md). CI plays seeds 30 to 59, and those named below.

Then 2,000 fresh lives were played, in eight stretches from seeds 10000, 10500, 11000, 11500, 20000, 20200, 20400 and 20600. **The aim was no failure, and 13 failed.** The final check refused no run.

| Lives | What | |
|--:|---|---|
| 9 | A half is paid, its entry is added beside a list, and the rest is not named | [Mended](../bugs/the-rest-of-a-half-is-not-named.md) |
| 2 | The same after a restore | Likewise |
| 1 | A setoff is taken off twice | [Mended](../bugs/a-setoff-booked-after-a-confirmation.md) |
| 1 | At seed 20760 a bill of 200.00 is confirmed at 100.00, and a statement then shows 50.00 on account. A bare `confirm` succeeds at 100.00, and a run pays that. | [Mended](../bugs/a-later-payment-hid-one-on-account.md) |

The shares of honest firms were measured again on these rules. All nine figures of the table above are the same to the digit.

### After the mends

Seeds 200000 to 201999 were played on the mended rules, and three failed.

| Seed | What | |
|--:|---|---|
| 200932 | After a cancelled run and a new key, the rest of a half is not named | [Mended](../bugs/the-rest-of-a-half-is-not-named.md#after-a-new-key) |
| 201627 | The final check refuses the repeat of a lost run, whose bill has been paid | [Mended](../bugs/a-lost-runs-figures-outlived-later-files.md) |
| 201738 | A proposal pays a non-member 152.00. That bill is cancelled and billed anew at 136.80, which the ledger proposes before it has booked the payment. **It is paid again.** | Open. A test pins that seed. |

We had [argued](../offers/what-no-reading-can-tell.md) that nothing tells the last from new trade. Here something did: the firm had added the credit note. But notes of non-members are not kept. A fix would record one that names a number of an earlier transfer, and ask about that payee's next.

With the other two mended, seeds 300000 to 301999 were played, and none failed. That does not show the third gone: it came once in these 4,000. Of the shares only one was measured again, the worst: `confirm --all` at seed 1 still clears 54.2%.

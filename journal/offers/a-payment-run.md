# A payment run

10 January 2027. The firms in these months are made up, and the trials are a model's.

## The problem

A model tried `3c86571f` as a new user would, with 16 firms, 662 invoices and 26 nights on seven servers. Nothing was settled twice, but only 69% of the clearable debt was cleared, since bills drop out a week before they are due. With `--drop-out-days off` it was 93%. That is safe only if every bill goes through `pay`, whose figures then had to be typed into the bank's file.

## What makes a run

| Option | Verdict |
|---|---|
| Each call takes the bills that no run has yet | After a crash between the receipts and the file, the repeat would leave those bills unpaid. |
| The same day gives all bills that are due by then | A repeat after a new bill has come would give a second file with the old amounts in it. |
| A list of runs in the folder | Two computers would each pay a bill. |
| **A hash of the request names the run, and each bill's mark in the book has that run's number** | Chosen. The first book in which nothing waits makes the run. A repeat gives just those transfers, or fails. |

A proposal's hash is of its bytes. By its bills alone, a proposal that was made anew would pass for a repeat, and give the same amounts under a second message id. The message id stays the ledger's, so a bank that checks ids refuses the proposal beside our file.

A change that a later sending finds in the queue takes its bills out, and makes no run. Servers see what they see of `pay`, after one more fetch. The page and `clients` do not wait for a closed run. They refuse whenever one has closed, or a second book would show that it had one of the bills.

## A guess may only stop a payment

| Case | Decision |
|---|---|
| A payee that is not known | Asked once. It may be a member under another name. |
| A transfer whose text and amount do not show its bills | Left out. Passing it would pay a bill that is still on offer. |
| A bill that had a figure by hand, or that the files have shown as paid | Left out |
| A credit that rests on a guess | Not taken off. The bill is paid in full. |
| Another account than the supplier had | Left out. The first is trusted, and only in that folder. |

The proposal is edited in place, so we need not know each bank's dialect. A direct debit goes through no `pay`, so its e-invoice keeps the default's week.

## The rest of a part payment

It returns when the list stands at just that rest. We first asked no more, which was wrong. Of 1,000 with 400 set off, a run paid 400. Booking the setoff without saying so brought the line to the rest, and 600 was offered while the 400 were on their way. The list must now add up too, and a bill with a credit taken off needs `confirm`. A credit note of just the payment's amount, entered before the payment, still gives the same files, so [the rest now waits for a person](paying-once.md#the-rest-of-a-part-payment).

## A month

`tools/month.py` plays 16 firms and 26 nights on seven real servers, with a true ledger. Twelve share an office, five of which have only e-invoices and bank statements. Four pay by proposals, some in part. The ideal clears all true, undisputed debts each night.

| Terms | Bills drop out | Cleared of the ideal | Without the first night | Settled twice |
|---|---|--:|--:|--:|
| Mostly 30 days, paid up to 6 days early (seed 1) | 7 days before | 92.3% | 97.3% | 0 |
| | When paid | **96.9%** | 97.5% | 0 |
| Mostly 14 days, paid once overdue (`--short-terms`, seed 2) | 7 days before | 66.1% | 76.4% | 0 |
| | When paid | **100.6%** | 100.9% | 0 |

**Neither is the month that gave 69%,** whose script we no longer have, so compare only within a pair. The first pair is kinder, and nearly all of its gain is in the opening backlog. We made the second to be as hard as the original. Each row is one run. A row can pass 100%, since the ideal is the best for each night and not for the month.

In both rows of the second pair, one bill of 870.22 was due and never paid. It is an e-invoice with a credit note. The run left it out, said so, and asked for `confirm`. `confirm --all` does not cover it, and the month's office does not answer that message.

All 87 files in pain.001 from these months, our own and edited proposals, are valid by ISO's schemas, as the Python package `sepaxml` has them. So are two of that package's proposals after editing. No bank has seen one.

## Time

For a firm with 100,000 bills, a proposal of 10,000 transfers took 7.5 s, and `--due-by` for 90,000 bills took 6.6 s. That is a release build without LTO, with the servers in the same process, on a machine with a load of about 130 (the ignored test `payment_runs_of_a_firm_with_100_000_bills`). The page was not timed.

## Not done

- Paying the bills that cannot be in a paused run, without waiting for it.
- Account numbers from a table. A firm with exports gets CSV, or gives its ledger's proposal.
- Cash through a fund.

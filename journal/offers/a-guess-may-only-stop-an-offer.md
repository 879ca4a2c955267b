# A guess may only stop an offer

10 January 2027.

## The problem

At `3c86571f` a firm's rules had 4,602 lines, nearly all for one aim: that no paid bill is set off. Of 105 earlier reproductions 104 passed. But models then wrote 22 new ones, on seven real servers, in which a paid bill was set off or a false refund was shown. The last fixes had caused 26 finds of their own.

In each, a guess *explained* something: which bill a payment was for, or what was left of it. The rules kept the amounts of credit notes and payments, spread them over invoices, carried deficits for months, and called the rest open. Each fix made the guess finer, and each finer guess had an input that fooled it.

## The rule

A firm offers only what it has said is open. All else that it hands us can stop an offer, and never raises or explains one. Slovenia's and Romania's schemes, too, clear only what firms file. Servers are unchanged.

1. An invoice takes part only on its firm's *word*, for 30 days: a list of open items, its place in a folder of unpaid e-invoices, or `confirm`.
2. Each side has one newest list. An export supersedes by all its rows, also non-members', and an empty one for both sides. Equal contents renew nothing.
3. `send` renews a bill's e-invoice only before it is due. `watch` never does.
4. A list must add up: no number rises or returns, and one with a new setoff stands at just its remainder. Otherwise its account waits. So do rows beside a vanished credit, and new ones in a list whose newest invoice went backward.
5. Credit notes, corrections, bank entries and added payments are *evidence*. It takes out the bills that it names, once. No amount of it is kept.
6. It must *fit*: name bills that are on offer, or just went through `pay`, and have room for all of it. Otherwise that account waits, or the whole side if the party is not known. A later list ends that. E-invoices, also those of the next 90 days, each need `confirm`.
7. Credits, unbooked setoffs and closed runs bound each account.
8. `pay` takes bills out for good, and says what is left of each.
9. A refund is a list's own balance below zero, and only if no row of that partner was read by a guess.
10. What is not understood and may lower a debt is evidence that does not fit.

What remains is a debt that both firms state falsely, or pay behind the program's back. An honest history has the same files, so no guess is added for it.

## The model

[The model](firms-model.patch), which `patch -p1` unpacks, has the rule in 205 lines of Python, and plays it against true ledgers. In 5,000 random lives, with 637,570 matches, no refund was false. More than the true debt matched only where each firm had given a false word, or had not yet shown its program a change.
Leaving out any of 12 checks gave a wrong answer. Six others are precautions. Its `results.txt` has all figures.

| Cleared of the ideal, in three economies | Weekly, by hand | Unattended | If nothing waited |
|---|---|---|---|
| Exports that say what is booked | 85–86% | 87–94% | 92–95% |
| With a standing word that a week-old run is booked | | 71–75% | |
| Never saying what is booked | | 11–12% | |
| E-invoices | 81–85% | 35–63% | 86–90% |
| With bank statements | 82–91% | 0–26% | |

A weekly `confirm` beside `watch` brings the last two to 90–93% and 72–82%. These are the model's figures. It has no readers, queue, second computer or full backup. [The real code](../checks/lives-of-firms.md) was measured apart.

## The options

| Option | Verdict |
|---|---|
| Mend the 22 cases | The last such fixes gave 26 new finds. |
| Only lists, and no e-invoices | Safe, but the smallest firms have no list. |
| The model as it stands | Firms that never say what is booked clear 12%. No bug traced to [our reading of what is booked](what-is-booked.md), so that stays, and the standing word was not built. |
| Leave a bank statement beside a list unread, as the model does | A file would be ignored in silence. It counts from the list's own day on. |

## Where the code departs from the model

The old tests were the judge: each that kept a bill out still had to.

| The model | The code | Why |
|---|---|---|
| A note that does not fit stops an account for 90 days | It also lasts until a person or a list has said what is open there | A bill had 300.00 set off, was credited, and came anew after 100 days. Nothing else carries those 300.00. |
| A bill that has dropped out has room for a note | It has none | The firm was free to pay it. A payment still fits. |
| `confirm` waits for closed runs | It does not | A run in progress bounds the account. A setoff on an e-invoice that had been paid or credited then stops it. In the model that wait was only a precaution. |
| A list's row that evidence names is out until `confirm` | A later list that shows less brings it back | Otherwise the true remainder of each part payment would wait for good. |
| An amount below its remainder never adds up | It does if another amount, or the ledger's own row, shows the booking | That is the reading of what is booked. |
| A rise is offered once it is confirmed | Never above what its last setoff left, for 35 runs | No answer has a number set off beyond what was billed. |
| All evidence is remembered | Five bytes or so for each file and each recent entry, as far as there is room | What is forgotten is news again, and then does not fit. So forgetting only stops offers. |

A confirmation carries the amounts that were shown, and the sheet's count of files and marks. If that has moved, it is refused. So a page that was left open cannot lift what another computer has since taken out.

## What servers see

Nothing new. The shape is the same function of the counts of invoices, partners and the lists' credit rows. Added credits no longer count in it. The backup's length is the same function of the shape.
Stops, doubts and seen evidence take no room in the shape. In a full backup, seen evidence goes first, then numbers that only evidence has named, whose accounts are stopped instead. Later, accounts' stops merge into their side's.
`confirm` fetches, and saves a book, whether or not anything waits.

## The upgrade

The backup has version 4, and a queued change version 3, so earlier programs stop and ask to be upgraded. Their types are frozen under `migrate`, with none of their rules.
Which entries and notes they had read was not kept, so a folder's statements and credit notes are news once more, and mostly do not fit. That costs such a firm one round of `confirm`. To take them as seen by their dates would have let a guess explain.

The design was to let queued files only take out. Their lists and e-invoices mean what they did, so those are taken whole. Only their bank entries do not fit.

## Wrong guesses

- **That the setoffs of the last 35 runs suffice to judge a list.** A silent firm's remainder came back on offer after 40 days. Each row now keeps the run up to which it agrees.
- **That a row which refused files show as paid is just another wait.** `confirm --all` would have confirmed it at its old amount. It needs `--open`.
- **That every shared row tells two exports of one ledger.** A file of paid rows then superseded the list that it lay beside.

A model that had not written the rule then tried to break it, and found these:

- **That `--open` says what the ledger has booked.** Later lists that truly had not booked it offered the setoff again. It now lowers only the amount.
- **That a list at just its remainder has most likely booked it.** With 500.00 of 1,000.00 set off and the rest paid, `confirm --all` offered 500.00. That was a guess that explains. It needs `--open`.
- **That a trace suffices for a paid bill,** as the design had it. `confirm --all` lifts a number that returns, so it is barred.
- **That any later row answers a note.** An added one does not carry the old number's setoff.
- **That a side which was once exported is still listed.** Sending only the other side's file showed a refund.

# Paying twice

The problem: a book stood for 30 runs, nobody was told of a setoff, and Gridlock does not see the bank. In a model of firms that look once a week, 8% of all that was set off was paid by bank as well. (An earlier
model, on another economy and without due dates, counted 5.4%.)

`tools/habits.py` plays 150 nights of 3,000 firms of `market` (`generate --seed 77`), with an exact solver in the clear.

| Firms look weekly, and choose | Set off, of all invoiced | Of that, settled twice |
|---|---|---|
| Nothing | 27.9% | 8.22% |
| The book stands 7 days | 27.9% | 8.22% |
| and bills drop out 1 day before they are paid | 27.8% | 6.22% |
| **and bills drop out 7 days before** | 27.3% | **0** |
| The same, but they pay up to 3 days before or after the day that they gave | 27.2% | 0.56% |
| The same, dropping out 10 days before | 26.9% | 0 |
| 7 and 7, but they miss one look in ten | 26.7% | 1.14% |
| The same, dropping out 14 days before | 25.1% | 0.16% |

Seven days are now the default. With just that, on `generate --firms 3000 --invoices 60000 --seed 77`, the share settled twice falls from 9.47% to 0, and setoff from 22.5 to 21.9%.

We had expected the book's lifetime, and dropping out on the eve of payment, to do most of the work. They do almost none: the damage is done by paying before reading the statement. The margin must be the time between two looks. Then the zero is arithmetic and not luck, and
it costs 2% of the setoff, since most circles close in an invoice's first weeks. The zero assumes that a debtor knows when it will pay, and looks when it says it does. `watch` makes the look daily.

## Where the last day lives

| Option | Why not |
|---|---|
| A number of runs in the book's header | Servers see it, it changes the replicated state, and an abandoned run prolongs it. It cannot single out an invoice. |
| The client leaves out what will be paid before the book ends | With a book of 30 runs, that is most invoices. The book's size would also tell of due dates. |
| **A secret last day in each slot** | Chosen. It takes 16 spare bits and one comparison with the run's date, and serves both purposes. |

A book whose invoices have all dropped out still costs the run its slots until the charter ends it. That is the price of servers not knowing.

The days count from when an invoice was last *listed*, not from the last sending. Otherwise withdrawing one invoice would renew all the others from an old export, and bring back a bill that was paid meanwhile. An overdue bill has no known pay day.
Leaving all those out would exclude the very debts that setoff is for, so a bill comes back once it is still listed a margin after its day.

## `watch`

It compares hashes and times of the files, which works on network folders and on Windows, where notifications differ. Files must be still for two seconds, since half an export would withdraw the other half. Its hard question is which statements are booked, for nobody is there to say.
Demanding an answer would leave paid invoices in the book, which is the harm that it is there to prevent. At first it took the answer that left the fewest amounts in doubt, which [set cents off twice](../bugs/watch-guessed-what-was-booked.md). Now it goes by what a person last said.

## A payment away from its due date

This is open: `a_bill_that_is_paid_away_from_its_due_date_is_not_set_off` is expected to fail. Nothing reaches the servers between such a payment and the firm's next sending, so any book that stands for a night can set it off.
The one early payment that files foretell is that for a cash discount. Taking its date as the due date would lose the drop-out before the true one, so it needs a second date in the sheet. That is not built.

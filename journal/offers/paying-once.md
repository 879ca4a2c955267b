# Paying once

10 January 2027. [A check of payment runs](../checks/a-check-of-payment-runs.md) left ways to pay twice. In each, an honest history has the same files, so no reading of them can be right for both. The program now stops, and a person answers.

## A credit that two runs take

The book kept only that a bill's amount had been given. So a second proposal could list the same credit beside other bills.

| Option | Verdict |
|---|---|
| Leave out a transfer with credits if another run has one of its bills | That was the rule, and misses other bills. It is deleted. |
| Leave it out while any bill of that supplier is in a run and listed | It misses a proposal that was made before the booking and is given after it. |
| Pay the bills in full | It would raise the ledger's amount. |
| **Keep each credit's number, with what runs have left of it** | Chosen. A run by the day notes those that it draws on. A bill that falls short by just a listed credit counts as naming it. |

A table's amount that falls short of its bill may be net of any credit. That stops the account's credits only while the bill is listed. To note them as taken would stop them for 90 days after each cash discount.

## Transfers to non-members

They have no row, so nothing was known of them. A proposal that was made anew paid them again.

| Option | Verdict |
|---|---|
| Keep them in the folder | A second computer would pay them. |
| Know them by `EndToEndId` | Ledgers make a new one with each proposal, or give none. |
| Leave out what is alike, and say so | Weekly wages would be left out. A second file for them would have the first one's message id. |
| Remember the answer for a transfer that recurs | A proposal that is made anew would then repeat just those. |
| **Keep two-byte hashes in the book, and ask before anything is taken out** | Chosen. The rule itself leaves out what is not meant again, so two computers at once cannot both pay. |

They take only the room that names and marks leave, so a payroll cannot push a paid bill's bar out. The backup's length is as before. A run keeps a digest of which transfers it had, and so gives the same file or none.

**What passes:** the same debt after more than 20 days under a text without a digit, as a monthly rent has. So does one that changes both its amount and its numbers, and any after 90 days.

## The rest of a part payment

It returned by itself when the list stood at just the rest. That was a guess which explained: a half that was paid outside, or an equal credit note, gives the same list while the run's payment is on its way.
The bill now stays in its run, and waits for `confirm` with an amount. Deleting the return alone would have left the rest unpaid in silence, so a sending and a run by the day both name it. It costs one answer for each part payment.

## A restore

A folder that had seen no other computer sent its lost book again. But a second one may have been set up after the backup, and have paid those bills. The first folder's files and the restored servers are then just those of a firm with one computer.

| Option | Verdict |
|---|---|
| Trust a folder that has seen no other computer | That was the rule, and a guess that explains. |
| Start afresh, as after a theft | It drops the payment runs that the folder does know, and needs new files. |
| Let a newer export end the wait | A disputed bill stays in exports, and a paid one until it is booked. |
| **Keep the book, and let its invoices wait for `confirm --all`** | Chosen. Invoices that are issued later take part unasked. |

Those bills get no figure from `pay` either, with or without an amount. So a debtor who has missed a lost run is stopped before paying its setoff, and told to ask for notices. After a false `confirm` no program can help: no copy has that run.

It costs every firm one answer after a disaster, and until then the cooperative clears only new invoices. Five scenes, the drill and the checker of histories gained that `confirm`.

[The check of the promises](../checks/README.md) found two more faults of a restore. A folder that started afresh forgot its payment runs, and gave their numbers to other files. It now keeps those of its own newest book, and after a new key their count. And only some commands had a fetched statement attested, so a lost run could have no notice. Now every sending asks, when it would hang up.

The wait first hid a weightier one: `confirm --all` then answered for an amount that may or may not show a setoff, which needs `--open`. That now goes first.

## Notes that say "paid", and batches

`Cobrada` was listed only for the notes of tables. Trying the other formats' places found more of the kind:

| Was passed over | Now |
|---|---|
| Any note of an invoice with a deposit | Asked about, unless nothing is left to pay |
| e-SLOG's texts under other codes than `GEN`, and the first of two ways of payment | All count. |
| Facturae's texts of an instalment and its description, and KSeF's further descriptions and footer | They count. |

A public program's tests mark a paid e-SLOG invoice as we read it: the way of payment 2, and an amount due of 0. We did not see the standard's own text.

A bank's batch entry beside a payment run needed no change, and has a test. One that lists its transfers fits. Any other stops the firm's bills, even if it has just the run's sum, since another bill may have that too.

## An e-invoice with a credit note

A run left it out, so a bill of the made-up month was never paid. No amount of a note was kept.

Letting `confirm --all` cover it would have put the rest on offer again, on a reading that nobody had seen. Instead the row keeps the note's number and its net amount, and only a run takes it off. That needs a credit note which fits, names only that e-invoice, and has had nothing paid out. Any further evidence, or the file's going, ends it. A note that comes after the bill has dropped out does not fit, and still needs `--open`.

## A check of these fixes

A model that had not written them found nine more ways within minutes. Each has a test.

| Find | Rule now |
|---|---|
| A transfer to a factor named bills of the book at another amount, and passed while they stayed on offer. | It is asked about. To leave it out would never pay a non-member who uses the same number. |
| After a restore, a bill that only a lost book had got a figure. | An unlisted bill gets none until `confirm --all`. |
| After a new key, `withdraw --undo --all` brought back the bills of payment runs. | They need their numbers. A thief's false marks of that kind cost as many answers. |
| A non-member was paid and then joined. Its bill was offered, and paid again. | A new bill waits if a remembered transfer has its number, and its amount or its supplier's name. |
| Our first fix lowered an e-invoice's figure by its note, beside the list of taken credits. So a list or a proposal took that note again. | The note is a credit like any other, and plain `pay` takes none off. |
| A run took a credit again that a table for plain `pay` had been net of. | That stops the account's credits too. |
| A proposal took a credit again that a list had without a number, or as a discount on two bills. | Until a taken credit is booked, its account allows no unlisted credit, and no amount that falls short. |
| `Bill 71` and then `Bills 71, 72` were not alike. | Within 20 days any shared number counts, however short. |

It also had a paid bill come back under another number. That is [a debt that is billed anew](what-no-reading-can-tell.md).

The checker of histories failed once on the restore's wait: an invoice that was wholly set off was held back, and `confirm --all` passed over it. Such an invoice now waits for nothing.

A script wrote 99 files from a proposal and the four national formats, in other encodings, line ends and scripts. None was misread.

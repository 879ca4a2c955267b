# The record of payments

## The problem

All that a firm remembered was in its book, whose length is fixed by its public shape. A model that tested 63808975 showed what follows. With 8 slots a side, the bars of about 340 paid bills filled the backup. Names went first, then the memory of bank entries, and from then on every new bill was held back. A run of 600 bills lost its own rows while it was being saved. Transfers to non-members were forgotten after 20 or 90 days by design.

## Options

| Option | Why not, or why |
|---|---|
| Let bars count in the book's shape | Servers would see how many bills a firm has ever paid, and 13,000 bills in five years need some 80 kB in each night's book. Not built. |
| Only change the order in which a full book forgets | It moves the day on which a paid bill is forgotten. Not built. |
| The folder keeps its whole sheet, and nothing else changes | That mends one computer in about 40 lines. Two that take turns each build on the other's cut sheet, so both forget. **Built, as `overflow`,** for marks, names and evidence. |
| A chain of hashes, with its head in the book | A restore or a new key loses the head, and two branches cannot be merged. Not built. |
| **A set of numbered entries that only grows** | Merging is a union, so restores, new keys and copied files need no rule of their own. A missing number shows a gap. **Built.** |

The whole record is in the sheet in memory, so the rules stay pure. `backup::pack` cuts it first, by halves, and so it can push nothing else out. That deleted `Settled`, `barred_as_paid`, `paid_lost_on`, and the digest by which a run's other transfers were guessed.

## What a gap costs

A computer that lacks entries knows the last day that they can have. It asks about a new bill that has no later date, once any paid row has been given up; about a transfer to a payee that it has not seen paid since; and about an account that it has not seen paid. Copying the files of `payments` ends that. If the only folder that had them is lost, nothing does.

## Equal transfers

Without a limit of days, rent would be asked about each month. An equal amount without a telling number is asked about the first time that it recurs. After that it passes if its distance from the last is within a quarter of the distance before, and that was at least 6 days.

Two wrong guesses. At first any distance of at least three quarters passed, so one answer for a second payment on the next day freed all later ones. And a numbered bill counted towards a rhythm, which a test with two gaps of 100 days showed.

A repeat that comes just when the next payment is due cannot be told from it. Nor can a debt under other numbers after 20 days: that is what a monthly bill looks like.

## Accounts

An entry also keeps each list of accounts that a supplier's documents have given, when it is new. So agreement is judged over all documents that any computer has sent. A withdrawn bill counts as a dissenting document: if it did not, withdrawing a disputed true bill would leave a forgery unopposed. The price is one `--new-account`.

A supplier's only document still agrees with itself. Asking about every first account was the alternative, and would have made an office's first pay day a list of questions.

From a book under an earlier key no cancellation is taken, and no account counts as paid. But entries that a folder has stored while a thief still had the present key stay.

## Who answers for a file

A folder's id in the book would be shared by its copies. So each request draws a random *ticket*, the book keeps the one that made the run, and the folder keeps how far that file has come: asked, begun, written. "Begun" is noted before the file goes out. A person may have the same file again on any computer, which then takes the ticket over, so that an office no longer writes it.

Refusing that second copy was rejected: the first may be lost, and the same message id protects a pain.001.

## Costs

Each sending writes one more file, and one for each new entry. A book that had to be cut is stored twice. The five years of `a_firm_pays_fifty_bills_a_week_…` leave about 260 files in `payments`.

# The firm's client: what to believe, and what to send

## How many servers must say it

| Fact | Believed from | Why not fewer, or more |
|---|---|---|
| The book is saved | 5 receipts that name one run | The first promise. A receipt for another run is a liar's, and is simply not counted. |
| A statement | 1 | It checks itself: certificate, Merkle path, release seeds. |
| A book, to recover it | 1, or 3 after the key was replaced | The key gives the seeds again. A new key has to collect them. |
| Where the firm stands | 5 identical answers | See below. |
| A refusal | 3 alike for two seconds, or 5 | Two liars cannot fail a call. One honest server among three may be a moment behind. |

For "where do I stand" (sequence number, last run, statements to fetch), the cheap idea is to take five answers and the
third highest of each figure. That is safe against inflation, but not fresh: of five answers only one need come from an
honest server that has seen the last saved book. Five *identical* answers include three honest ones, which must meet the
three honest signers of any earlier receipts. The cost is asking again while honest servers differ.

Fetching statements must work with one honest server, so there the client settles after two seconds for whatever it has
heard, tries each run that anyone mentions, and says that the list may be incomplete. Sending never settles.

Statements are asked of one server first, chosen by the firm's tag, and of another after each second of silence. Asking
all seven would multiply the morning's load by seven. Books go to all seven, and the last two get five more seconds in the
background, for at most 4,096 books at a time so that a frozen server cannot fill a simulator's memory.

## Signatures at 400,000 firms

A signature on each receipt would be 2.8 million signings and 2 million verifications a night. Servers sign the root of a
Merkle tree over each batch instead, and the client remembers the roots and certificates that it has verified. A real firm
still verifies five signatures.

## Seeds come from the book

| Option | Verdict |
|---|---|
| Random seeds, kept on disk | A retry after a crash is another book, and a key alone recovers nothing without three servers. |
| From the key and the sequence number | Two copies of a folder send different books under one mask, and **one** server can XOR them. |
| **From the key and a keyed hash of the whole draft** | Chosen, as in SIV modes. The same draft is the same book, and different drafts share nothing. |

The sequence number is in the hash, so servers cannot tell that tonight's book equals yesterday's.

## No cent twice

The circuit carries remainders forward and bridges a few missed runs. What it cannot know is what an amount in a ledger
means: 100 may be the invoice as issued, of which 30 was set off, or what is left of 130.

- *Trust the ledger.* Two firms that both forget to book a statement resend 100, match, and set off the 30 again. Both
  forgetting is no rare accident when both run the same unattended export.
- *Always subtract.* Whoever does book their statements has them taken off twice, and never matches again.
- *Guess from the amount.* A part payment of 30 looks just like a booked setoff of 30.
- **Make the caller say** (`Basis`). Chosen. The client keeps running totals for each invoice and takes off the difference.

Totals, and not each night's figure, because statements are erased. A statement gives what was open as well as what was set
off, and the annex gives the total when the book was sent, so the last statement of a book makes up for all before it. If
even that is gone the client refuses those invoices, since any amount would be a guess. (That [was not enough](absences-and-wrong-answers.md).) With the subtraction taken out,
7 of the first 10 tests in `tests/client/nights.rs` failed.

**A wrong first version** read setoffs by the rows of the annex. A thief of the key, or merely other software, could then
send a book with a rubbish annex, and the firm's client would stop at it for ever, or with an empty one, and its setoffs
would be neither shown nor counted. Found by rereading it with a stolen key in mind. The accounting now works on the slots
themselves, and the annex only adds names.

**It also refused too much.** A firm that sent a book during a run and then stayed away until that run's statement was
erased was told that its invoices were lost, though the servers had bridged that run and later statements showed it. Found
by working through the cases, and confirmed by a test before the fix.

## Two leaks that were not made

Dropping an invoice that is set off in full would make tomorrow's shape depend on tonight's result, and so on other firms'
books. It keeps its slot, with amount 0, until the firm itself takes it off the list.

The annex's length would tell how long names are. It is compressed and then padded to 64 bytes a slot. That is 2.7 times the
book's own 24, or 1.5 GB a server at 24 million slots, which **simulated firms do not send**. Without compression an invoice
with a name and two dates needs about 80 bytes. At first an annex that did not fit was doubled, which
[let a supplier test guesses](../checks/protocol-review.md#around-the-computation). Now the longest names are left out first.

## Half a million invoices

Against seven local servers (one run, test profile, loaded machine), `gridlock firm send` of 500,000 invoices with 20,000
named partners took 10.2 s from the CSV file to five receipts, and `gridlock firm recover` took 1.7 s. The book is 46 MB, of
which the annex is 34.

The folder keeps every book and `send` reads them all, so a firm of that size that sends every night slows down month by
month. A summary of the running totals would cure it. We left it out, since a cache of the one figure that prevents double
setoffs is a second thing that can be wrong, and a firm of ordinary size never notices.

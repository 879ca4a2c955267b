# A thief of the key could lock a firm out, or falsify its statement

**How it showed.** A thief sent a book with one bit of its escrow changed, and a refresh erased its seeds. The firm's new key could then neither recover nor save any book.
A thief could also label its accomplice's slot as another firm's in the backup, give an amount that made the statement unreadable, or send a backup that unpacked to 2 GiB.

**Cause.** No server can check an escrow or a backup. The client waited for ever for an escrow that opens, and `send` insisted on the newest book. It believed all of a backup.

**Fix.**
- Five servers whose parts of an escrow agree include three honest ones. If those do not open the book, it is noted as unreadable and the client goes on. Two liars cannot bring that about.
  `status`, `recover`, `statement`, `watch` and the page name its runs. Every invoice that is not dated later is held back until the firm sends confirmed amounts.
- A row of any backup counts only if it has its slot's side, firm and number, at least its amount, and no run after the book's.
- A book under an earlier key, which was not saved from this folder, loses its names, its confirmations and its consent to telling partners. So no false name gets into a statement, the contacts or the next book. Its totals of past setoffs count only for runs
  whose statements were erased before the folder asked, and a sum that rests on them is marked incomplete. A firm that has merely lost its key loses the names too, since nothing tells the two cases apart.
- Four of its claims got past that at first. It could say that a setoff belonged to an earlier invoice with the same number, and 130 were then set off on a debt of 100: now the invoice is held back until the firm confirms that.
  It could say that a run was booked, which `watch` took for the firm's word: now `watch` takes none from such a book. It could say that an amount showed more than the total, which swallowed all later setoffs.
  And as a firm's first book it could make up a sum of setoffs that was called whole.
- A new folder still took the thief's word on runs whose statements are erased. If the thief left an old setoff out, and an accomplice listed the invoice in full, it was set off again. It also took the thief's pay days, choices and padding.
  The same bytes are true after a key was merely lost, so they cannot be dropped. Now an invoice is held back (`earlier_key`) if its amount is not said to show those runs and it is not dated later, or if any book under an earlier key gave it a pay day.
  Choices of days and padding are the most cautious of all such books that servers keep, which include the firm's own that were in a run.
- A confirmation (`--as-stated`) in the very first sending accepted the thief's claim that a number was used again. What rests on an earlier key is now confirmed only after a book has held it back.
- A firm that puts its new key into its old folder, and sends from there, takes nothing from the thief's backup but [stricter choices of days](a-takeover-dropped-three-things.md). It is [asked about its old invoices](a-thiefs-pay-day-outlasts-the-key.md).
- Servers keep no book that was replaced before any run, or whose statements are erased. A pay day, a limit or a credit note that was only in such a book left no trace, and the bill was set off.
  But the book leaves a gap among the sequence numbers, which no thief can close. After such a gap, a folder that takes over a book under an earlier key holds back every invoice that is not dated later, until a person has checked and confirmed it (`earlier_key`).
  Its own books [hand that on](a-bad-file-costs-a-pay-day.md). It also takes it that there was a credit note with every partner in the kept books, so a later e-invoice of theirs waits for one confirmation too.
  A review of that fix found at `cb91d9b` that only the credit note was asked about, so a bare `send --as-stated` let a bill be set off on its pay day. [Each doubt is now shown](a-new-debt-hid-an-unbooked-amount.md), as `after_a_theft_the_question_…` checks.
  Nearly every firm has such a gap, so this also stops one that has merely lost its key and its folder. Nothing tells the two cases apart.
- A backup unpacks to at most eight times its usual length: 512 bytes a slot and 8 KiB.

**The statements of a book with a false escrow** still stayed unreadable once a refresh had passed. The partners' statements show the same setoffs, but an accomplice need not tell.

We first tried the plain fix on `540d32f`: the refresh keeps a book's own 21 seeds in escrow, as it does an audit's. It takes a few lines, and on seven real servers the new key then read the thief's statement.
But it needs 672 bytes for each kept book in place of 32. A server's share of that took 2.0 GB for a million books, and it is held throughout the run. By calculation that is 24 GB for the 12 million of a full cooperative, as much again for the masks,
and 8 GB for what is sealed. Servers have 32 GiB, of which the run takes 12. So every refresh of that size would run out of memory, which is worse than the bug, and we took the change out.

A smaller escrow will not do: a thief's seeds are any 672 bytes, and no server can tell its book from the others. Keeping them only for the books in the refresh's run would pass the test, and the thief would only have to replace its book first.
[The refresh now does it in batches](a-false-escrow-hid-statements.md).

**Still open.** Padding that the firm chose only in a book that is not kept is still lost, and `recover` tells the firm to check it. Holding invoices back does not help, since they keep their slots, and a sending that waited for an answer would leave the thief's book standing.
The folder cannot tell how much was chosen, and the most that a book may have is refused when no room is spare. A thief can in any case show servers the firm's size, by sending its list unpadded. What the firm loses is the hiding of later changes.
No client can bring that padding back: two firms that chose differently in the replaced book leave the same bytes with the servers, and one shape cannot be right for both unless it is the largest.
Servers could keep each firm's largest shape, which they have seen anyway. That changes the replicated state, and would have a new key begin with whatever a thief had padded to. There was no time to try it.
A review read this argument and found it sound for clients. It does not show that no fix is possible.
The question about old invoices has [two limits](a-bad-file-costs-a-pay-day.md), for those that are in no kept book and have no date or were dated ahead.
A thief can also leave the limits stricter or the padding larger than they were, which `choose` and `padding` undo.

**Tests.** `crates/client/tests/client/thieves.rs`, `a_firm_ends_a_thiefs_book_that_has_a_false_escrow` and `watch_does_not_take_a_thiefs_word_for_what_is_booked`.
Expected to fail: `a_thief_cannot_drop_padding_that_was_chosen_since_the_last_run`.

# A thief of the key could lock a firm out, or falsify its statement

**How it showed.** A thief sent a book with one bit of its escrow changed, and a refresh erased its seeds. The firm's new key could then neither recover nor save any book.
A thief could also label its accomplice's slot as another firm's in the backup, give an amount that made the statement unreadable, or send a backup that unpacked to 2 GiB.

**Cause.** No server can check an escrow or a backup. The client waited for ever for an escrow that opens, and `send` insisted on the newest book. It believed all of a backup.

**Fix.**
- Five servers whose parts of an escrow agree include three honest ones. If those do not open the book, it is noted as unreadable and the client goes on. Two liars cannot bring that about.
  `status`, `recover`, `statement`, `watch` and the page name its runs. Every invoice that is not dated later is held back until the firm sends confirmed amounts.
- A row of any backup counts only if it has its slot's side, firm and number, at least its amount, and no run after the book's.
- A book under an earlier key, which was not saved from this folder, loses its names, its confirmations and its consent to telling partners. So no false name gets into a statement, the contacts or the next book. Its totals of past setoffs count only for runs
  whose statements were erased before the folder asked. A firm that has merely lost its key loses the names too, since nothing tells the two cases apart.
- A backup unpacks to at most eight times its usual length: 512 bytes a slot and 8 KiB.

**Still open.** The statements of a book with a false escrow stay unreadable once a refresh has passed. The partners' statements show the same setoffs, but an accomplice need not tell.
The fix is for the refresh to keep a book's own 21 seeds in escrow, as it does an audit's. We worked that through and did not build it: it takes 672 bytes for each kept book in place of 32. With 12 million books that is 8 GB
to seal, and six times as much in memory as shares and masks (calculated), so the refresh would first have to be cut into slices. Nor can anything check a thief's totals for runs whose statements are erased.

**Tests.** `crates/client/tests/client/thieves.rs` and `a_firm_ends_a_thiefs_book_that_has_a_false_escrow`. Expected to fail: `a_new_key_reads_the_statement_of_a_thiefs_book_that_has_a_false_escrow`.

# A stale folder silently undid a saved book

**How it showed.** A firm withdrew a paid bill. A second computer, or the same folder put back from a backup, then withdrew another, and so sent its whole old list. The paid bill was set off.
`status` said "The servers hold your book" on both, and the page showed five receipts. A thief's book went unnoticed in the same way.

**Cause.** `Firm::send` fetched the servers' newest book, and never compared it with the one that its list came from.

**Fix.** `invoices.json` now holds the books that the list follows: the admitted one that it comes from, and each attempt since, which is noted before it leaves. So a sending that failed or was
killed is not taken for a stranger's. If five servers agree on any other book, `send` fails with `newer_book`, and `status`, `check`, `watch` and the page say so. Two liars can neither claim nor hide one.

- A book used to take a sequence number above the folder's own failed attempts, and could thus overtake a book that another computer saved at that moment. It now takes the number after the servers' newest.
  Servers admit one book for each number, so of two computers that race one is refused. If the folder's own earlier attempt wins, the book is made anew.
- `recover`, or a link on the page, takes the newer book over. `watch` then sends nothing until some file is newer than that moment, and the older ones hold only what that book does.
- A person who gives the whole list (`send FILES`, `withdraw --all`, the page's button) may replace the newer book, since that is how a thief's is ended. They are told so before it leaves, with the
  differences. Its pay days and choices are kept, if it was sealed under the present key. `watch` never does this.
- At first that was all, so a scheduled `send` of a stale export still brought a paid bill back, with a warning that nobody read. Now the list is compared with every earlier book in the folder, which includes
  all that were in a run whose statement is kept. It is refused if it has an invoice or amount of one of them that the newer book withdrew or changed, or equals one and lacks what was added.
  A book under an earlier key can always be replaced. An export that has moved on, and lacks an invoice that was added elsewhere, is sent and told: that invoice may have been paid.

**Tests.** `crates/client/tests/client/folders.rs`, and `bin/gridlock/tests/cooperative/folders.rs` against real servers. `tools/browser-test/from-disk.js` has a step for the page.

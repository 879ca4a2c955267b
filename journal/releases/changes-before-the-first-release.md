# Changes before the first release

This was the changelog of `f74d5809`.

### Fixed since 07b5525

Formats, rules and the circuit changed without a migration, so a cooperative or a firm's folder of 07b5525 must be made afresh. [What each fix cost](../measurements/cost-of-fixes.md).

Servers:

- `charter amend` says that terms are in force only if three servers answer, and `gridlock status` takes the number of books and the phase from three.
- A file of a run that cannot be erased no longer keeps the others on the disk.
- A start erases the seeds that a backup, copied while the server ran, has parted from their book.
- A server no longer reports seeds that it is erasing as damaged.
- `charter reschedule` is refused if its cutoff has passed by the last signature, and a request for a refresh if another refresh has overtaken it. The replicated state's format changed.
- A cutoff that a book has missed can be neither rescheduled nor amended away. Close the run instead.
- `charter close` is refused if its run has closed in another mode.
- A server counts a run's files as held only once their names are synced, and keeps an old copy of seeds until its replacement's is.
- `charter update` and `charter amend` sync the copy that they replace.
- `GridlockRunFull` fires when no room is spare. A signer is shown the corrections in its own charter that an amendment would undo, and a proposal that too few servers confirm says that it may still take effect.
- The manager's page has the statements' dates, counts no suspended firm as taking part, and keeps its nights when disks are replaced. A firm is shown a mode that the open run keeps after an amendment. `charter show` calls its cutoff `next_in_schedule`. The replicated state's format changed.
- Servers sign a notice's date and the cooperative's name, so it verifies under a charter from before they were amended. The formats of attestations and notices changed, and `Notice::dateline` replaces `cutoff` and `date()`.
- A book whose last run has closed gets only one more if that is abandoned, even if the expiry was raised in between. The format of a charter's history changed.
- `charter amend` refuses a copy from before the last amendment, and enacts addresses that the proposer's own copy already had. Cutoffs that are amended away and back skip none.
- Servers restart after their program's file was replaced, a server that has moved starts on a new disk, and `server recover` by root leaves the disk to the server's user.
- `gridlock demo` can use the folder of one that was interrupted while founding.
- The charter holds its time zone's rule and not its name, so releases with other time zones agree on every cutoff. A server whose state differs from its peers' stops and says so.
- An amended `book_expiry_runs` holds for standing books too.
- A change of quota no longer refuses a book that is under way as signed by a wrong key. An account's `generation` counts only new keys.
- A firm whose book was ended by a cut in its quota is told so (`was_ended`, `book_ended`), and no longer that it has expired.
- Every firm's quota is reserved, so no firms can overfill a run or shut out another's book. Partners and missed runs count in it. A firm that is given no quota gets an equal share, and more while room is spare. A quota cut ends a larger book, unless that has the usual shape.
- A book that is completed after the cutoff is for the next run, and a book that is in time is no longer held back by one that fast clocks put in a later run.
- A thread of the runner that panics begins again.
- Many saves through one client no longer block each other after a fault.
- Nor do large books time out behind each other on a slow link. While they are under way, that client's other requests take longer to fail.
- A slow upload is no longer cut off while a server is down, nor a long message between servers after 4 s.
- In a run with several lanes, a failed check is no longer at times reported as a local fault of the server that found it.
- A requested refresh that leaves later books uncovered is followed by a second, so that no request is confirmed and then ignored.
- A wrong sequence number in a journal of the log's store is damage, and no longer brings an old value back.
- A store that has lost its journal is rebuilt from the peers. It used to open, and to forget later writes.
- So is the log's store if it has lost an older journal whose writes were in no table yet.
- A store with one unreadable file is rebuilt from the peers. It used to stop its server at every start.
- A read that fails no longer has the log set aside, or a peer's rollback counter denied.
- Nor does it erase a run's file. If it hit all seven, a published result was lost.
- A run's file that cannot be opened or read is fetched again at once, and not only when no run is in progress.
- A power cut while an unreadable file of seeds is replaced no longer loses both copies.
- A server that is far behind no longer keeps every block on its disk and in memory while its downloads of a snapshot fail.
- The log's timeouts no longer grow while fewer than five servers vote.
- They do grow while only two leaders' blocks become final. On thin links two liars could keep every book from being saved.
- A server that cannot overwrite leftover seeds after a start stops, and so tries again. It used to keep them.
- A crash just after a run's file was renamed, or while `data/set-aside` was erased, leaves no trouble for later.
- A store is compacted for as long as it needs it, so that a large one never halts its writes for good.
- A store whose damage shows only in a compaction or a write is rebuilt from the peers, and no longer stops its server at every start.
- A very long `book_expiry_runs` no longer hangs the servers.
- A proposal waits for servers that are restarting, and none is signed that has lapsed. A signer waits for slow servers to tell.
- `recover --vote-at-once` outlasts a restart before the first vote.
- `charter update` and `charter amend` wait for servers that are restarting.
- Silent calls to the run port no longer take a thread and 2 MiB each. With the new setting `proxy`, browsers behind an operator's web server no longer share the limits of one address.
- A liar could have its committee's timeout doubled during an outage, and then hold the run for an hour. The timeout now falls as soon as another server stands by.
- Two liars no longer keep doubled timeouts because the honest five are a little late.
- A fault of an honest server no longer gives known liars their committees back, and a new operator no longer inherits the suspicions against its seat.
- A night is no longer held to the pace of one on which the solver had another schedule, which could get a healthy committee replaced.
- `charter sign --key` now needs `--shown CODE` for all but enrolments and new keys, with the code that it prints when it shows the proposal. No command signs for a run that has yet to open or begin.
- No command signs a third replacement of an operator within a year, which one server could have kept and used later.
- Two lying servers can no longer make themselves the only leaders of the log, and so stop saves and closes. Slow leaders are no longer banned.
- Two lying servers that fill the log with junk can no longer keep a server that is far behind from catching up. Peers have a new query, to hold a snapshot.
- Snapshots no longer pile up in memory before a slow disk.
- A server that is far behind gives up a snapshot from which it could not go on, and erases the blocks that it collected in vain.
- A server reconnects after an outage however slow its dials are, and names that get no answer hold up nothing else.
- Setting a server's clock either way no longer stops its repairs or changes its timeouts.
- A server whose votes have not got out for 10 s says `paused`, and not `serving`.
- Replacing an operator no longer gets honest servers muted and logged as having broken the rules of the log.
- Neither a failed listing of the journal of votes, nor a crash just after it is dropped, stalls a log of five.
- `serving` means that a server has checked all its books, and holds every book, kept result and seed. Otherwise it says `copying`.
- A server says that it has erased the old seeds only when those of runs, and all that were set aside, are overwritten too.
- A server that must copy many large books gets them, and no longer downloads them again and again.
- A write that a power cut tore costs only itself, and not the store. A damaged write in a journal of books costs only its own books, and never silently takes later writes with it.
- A power cut no longer costs a server its stores once they have grown beyond 64 MiB, on a file system that keeps only what POSIX promises.
- Two liars can no longer hold a run for most of a day after an honest server has restarted a few times. Each pass through the committees has only so much time for doubled timeouts.
- `charter update` and `charter amend` no longer take a server's short list of amendments for the whole.
- An amendment, an enrolment, a new key or a suspension lapses after seven runs, so that one which was refused or dropped cannot be used weeks later. Proposals and amended charters have a new format.
- Small books all get one shape, which follows from the firm's quota and the charter's new limit `usual_slots_a_side`, so servers no longer see their numbers of invoices and partners.

Firms:

- One Python loop over `watch` gets each run's setoff once.
- After a key is replaced, a sending no longer takes time that grows with the square of the folder's books.
- A sending that is killed before its receipts holds no later invoice back. A bare `send --as-stated` confirms no merged debt unasked.
- All doubts about an invoice are named, so it may come more than once in `held_back`, and a `wrong_run` refusal lists them in `doubts`. `--as-stated` confirms only doubts that were named, with those amounts and dates. Earlier confirmations are asked for again, and the backup of an earlier book that has one cannot be read. In the library, `Listed::answers` replaces `is_confirmed`, and `Firm::confirm` takes the doubts that were shown.
- When an invoice leaves the accounts with a setoff that is not said to be booked, all rows with that firm and side wait (`may_bill_anew`), and not only new or grown ones. A payment could hide that its debt was merged into one.
- A row that has grown by less than the setoffs that were booked on it is asked about like any that has grown.
- Python's `watch` tells what an earlier call's unread saving left out, as a "problem".
- `recover` says when it drops changes that were not saved (`dropped_unsaved_changes`), and the Python module warns of it.
- A pay day that was moved no longer goes back to its old value by way of a second computer's book.
- A paid row under another id counts for an invoice with its name, side and number.
- A row that shows an invoice as paid counts even if its contact is not known. If an open invoice has its side and number and another name, the contact is asked for.
- A credit note that gives a tax number, or a name that two firms have, counts for each firm of that name in the files. If there is none, its id is asked for (`unknown_contact`).
- A credit note under a partner's other VAT id, or with a number that is in no book and no file, holds that partner's e-invoices back until a person answers. So does one for an invoice that was itself held back as perhaps billed anew.
- A debt that is entered anew twice stays held back in a folder that was recovered after its statement was erased.
- So is one that is first entered anew in such a folder. A book's backup has one more field for that.
- After a correction (type 384) that names an unknown number, that partner's e-invoices that were already sent are held back until a person answers.
- An invoice that gets another date of issue while it is in a run is held back until that run is published (`redated_in_run`).
- `--as-stated` answers neither for a credit note that came after the question, nor for a debt that may have been merged into an amount which it confirms.
- A book is called expired only once its last run is published. Until then the code is `book_ending`, since an abandonment would bring it back.
- A recovered folder knows the pay days of invoices that had left the list, and which e-invoices were credited. If the book had no room for them, it asks about each old invoice that comes on the list (`earlier_key`).
- A withdrawn invoice that is sent again has its pay day again.
- `watch` brings no paid or credited invoice back from an untouched file after a round with an error, a conflict or a missing folder, or once its credit note has gone. `Import::contradicted` has a ledger's amended rows too.
- A repeated `withdraw` no longer advises a bare `send`, which would bring an expired list back.
- After a sending of files has failed with `in_use`, `status` asks for them again.
- An edit no longer asks the servers one question more than other sendings, by which they could tell it. `Firm::send_if` is new.
- `watch` in a recovered folder leaves out what was withdrawn before. Each book's backup carries that, and the folder keeps it in `withdrawals.json`.
- After a key is replaced, a new folder holds back every invoice that is not dated later until it is confirmed, unless servers still keep all earlier books. A thief could drop a pay day, a limit or a credit note unnoticed.
- An old folder that is given a new key asks once about its invoices too, if any book was sent from elsewhere, and gets back the choices that such a book had loosened. A thief's pay day outlasted the stolen key. The folder has one more file.
- That question is also put about an invoice of the kept books that has no date or is dated ahead, about one that comes back with a pay day, and for 31 days about any that is dated ahead.
- One supplier's credited numbers no longer hold back other firms' invoices whenever a book is taken over. The format of the backup's second part changed.
- A folder that replaces a newer book which servers no longer keep asks once about the invoices of its own earlier books too.
- So does a stale folder that takes over from that one. One that takes over a book whose backup's second part has an earlier format asks about old invoices: upgrade all of a firm's computers together.
- A folder that replaces a book under an earlier key keeps that book's stricter choices of days.
- A sending that replaces a newer book keeps that book's padding, and heeds its credit notes even if it was saved meanwhile. A thief's book no longer drops those of earlier books.
- `withdraw` and `pay-day` need `--side` for a number that is on both sides, and a slow `watch` no longer undoes them. A folder has one `watch --notify` at a time.
- Columns that were chosen for another file no longer apply to the Python module's invoices, which lost their dates.
- A credit note with an unknown party is an error, and still cancels what it names. Two instalments of one invoice are an error, and no longer count as one.
- A pay day survives a corrected date of issue, a missed one no longer hides the due date, and a choice on a second computer keeps the first one's others.
- An answer about negative amounts holds only for the layout that it was given for.
- `verify` finds a book whose signature is damaged. The format of a folder's books changed for that.
- No text from another firm can begin a line of a message or steer a terminal.
- A file whose side, amount, currency, number or date could be read in two ways gets a question or an error. `gridlock-firm dates` answers whether the day or the month is first.
- No file takes more than [a stated bound](../../docs/what-it-reads.md#bounds) of time and memory. A file beyond it gets the error `too_big`.
- A folder that is behind the servers' newest book says so (`newer_book`), and sends neither an edit of its stale list nor an export that undoes that book. In the library, `Firm::send` then needs `recover` or `supersede`.
- A PDF's invoice is read only if the file's own tables lead to it, as they do in a viewer.
- A small PDF with empty blocks of deflate no longer takes minutes to read.
- `watch` no longer sends again an invoice that a person has withdrawn and that is still in the files.
- A long list of contacts is learnt in one pass, and a name that it gives to two firms is not learnt.
- No dropped file changes a contact. The page has a link of its own for a list of contacts, and `recover` learns none from the book.
- Python's `watch` loses no event when its loop ends, and gives a setoff at which it ended again. A `watch` that is killed after a save loses no warning.
- Files, a withdrawal or a pay day that reach no server at all are kept and marked as unsaved, so that sending again sends them.
- After a sending of files that was interrupted, `status` and the page say that changes are not saved, and sending again asks for the files.
- Columns that are chosen on the page, or with the new `columns --for FILE`, hold only for that header. A file that two layouts would read differently is asked about.
- The page refuses files that would undo a later withdrawal, and a choice on it undoes no other.
- A row that shows an invoice as paid, cancelled or reduced takes it out of the book, with `--add` and beside an older file (`contradicted`).
- `watch` takes no news from a file that has not been written again, and its event `saved` says what it has `left_out`.
- A run is shown as being cleared from its close on, also while too few servers are up to begin it. Python's `statements()` needs only one server.
- A workbook with hidden rows in a visible sheet is refused.
- `send --add` lists the invoices that it withdraws as dropped.
- Where a book had no room for withdrawn numbers, a whole sending no longer lets `watch` add invoices of firms that it does not name.
- A list that has not changed is sent as a new book, until a quarter of `max_books_a_run` is used.
- `watch` takes no news from an export that is older than a person's last sending, and a withdrawal outlasts a whole sending that lacks its invoice.
- `watch` does not send a bill from an untouched file if another file showed it as paid when it was first read.
- `watch` knows a file that it has read under another name or path too.
- A payment or a credit under an invoice's number takes it out with either sign, and no choice of columns is passed over without a question.
- The page says so if it cannot find the invoice of a withdrawal or a pay day, and `send` repeats a failed withdrawal of the last invoice.
- An edit or an addition does not bring an expired book back. It is kept, and fails with `book_expired`.
- Nor does `watch`: it leaves out the invoices of untouched files, and says so. [A failed or killed sending, or a file that was away](../../README.md#known-issues), can still defeat that.
- The same holds for a book that a cut in its quota has ended (`book_ended`).
- The page no longer offers to send such a list again, and asks for the open invoices.
- `send`, `recover` and the page no longer race `watch` or a withdrawal in the same folder. The second is refused with `in_use`.
- An interrupted `send --add` is made good only by the same files or the whole book, and an edit meanwhile says that its book is not up to date.
- A sending that replaces another computer's book keeps pay days and choices that had not been saved yet.
- The page no longer keeps the files of its last sending when new ones are added, nor those that have left a folder which is dropped again. A paid bill could be set off.
- A corrected or credited e-invoice is no longer set off again under another number or date. Corrections are left out, and what may replace a credited invoice is held back.
- A debt that is entered anew in the accounts under another number is held back (`may_bill_anew`) until the old number's setoff is booked.
- An invoice that a bad file hid comes back with its pay day, whoever sends it, and so does one that another computer's files lacked.
- A debt that is billed anew is also held back during a run whose late close was rescheduled.
- A whole export that may undo what another computer changed is refused (`may_undo`) until a person confirms it. That confirms nothing else.
- After a key is replaced, an invoice whose pay day or old setoffs are known only from the earlier key's books is held back (`earlier_key`), and `--as-stated` answers for it only after that. `recover` takes the most cautious choices and padding of those books.
- A credit note counts although it has buyer and seller swapped, and `recover` brings back whom credit notes concern.
- A credit note that seemed harmless to a folder that was behind, as in an outage, is judged again.
- `--as-stated` confirms nothing that only `watch` has named, and no credit note that another computer has seen since the question.
- After a credit note that names no invoice, the e-invoices with that firm wait for a person, even if none was set off.
- An invoice keeps its setoffs although its number has been listed with another date meanwhile.
- A row that was held back as perhaps billed anew is held back again if that export is sent after the booking.
- A book names the run that it was made for, which changes its header, the log and snapshots without a migration. If it misses that cutoff it is refused and made anew, so that a debt which it enters anew is held back. Neither a failed sending nor `recover` during the run lets such a debt through any more.
- A folder that may lack the book in a closed run holds new rows back until that run is published, and heeds a credit note for an invoice that it has never seen.
- A debt that is entered anew is also held back if its new number was sent before the old one went, if it gets an earlier number back, or if its folder is recovered after the old statement was erased.
- New invoices no longer wait for a run that is being cleared, if that run cannot set off the invoice that has gone or shrunk.
- `watch` never guesses that a run is booked. Its `saved` event no longer has `booked_through`.
- `watch` waits a minute, and not two seconds, for five servers to agree before it reports `servers_unreachable`.
- Python's `statements` raises `partly_booked` for a sum that was booked in part, and the module warns of held-back invoices and of the firm's standing.
- `send --add` withdraws what an added credit note names, and `--as-stated` confirms no new number or date before it has been held back.
- A `--booked-through` that is refused as `not_published` leaves the list as it was.
- An unchanged e-invoice is not held back because another has been set off and removed, and `watch` keeps a confirmation until the invoice changes.
- A number with a setoff that is not booked is held back under another date of issue, also if it was set off only in part.
- An e-invoice that was credited or corrected stays out when that document is no longer among the files, and a correction takes back the e-invoice with its own number.
- Repeating a `send --as-stated` that failed confirms no new number, date or credit note that it has not named.
- Every invoice that a saved book holds back is named, also if that book itself settles the doubt (`was_in_doubt`).
- Statements are listed only once none before them can be missing, so each setoff is booked once. A sum that may lack setoffs is marked `incomplete`.
- The cutoff and the runs that a firm is shown need the word of three servers.
- A notice needs five signers who still serve, and carries up to seven.
- The longest overdue invoice is set off first among any number of invoices of a pair.
- A client reads at most 2 MiB of any answer but a book or a statement.
- After a key is replaced, the firm can end a thief's book whatever its escrow, and its backup cannot change a statement's firms or amounts. A book from an earlier key is recovered without names.
- `verify` also checks attestations, whose the receipts are, and the saved list. A damaged statement or book is fetched again. An older or edited charter is refused as `bad_charter`.
- The length of a book's backup no longer depends on its numbers and ids. An invoice's number and id together may have 96 bytes.
- `watch` keeps its rounds whatever the command of `--notify` does, loses no text if that fails, and makes its pauses between requests up to fixed lengths.
- `status`, `watch` and the page tell a firm that its book has expired, its run was abandoned or it is suspended.
- The page draws its own password, and notices a stored file that another local page has deleted or put back.
- Servers that missed a statement's attestation are asked for it again, so that its notice outlasts replacements.
- An invoice's number has a tag of 63 bits of hash, where it had 39, so the giver of a notice can no longer find other letters for an ordinary number.
- The operators' commands, `verify-notice` and `Charter::load` refuse a charter's file that is over 300 days old. `verify-notice` also refuses that of a firm's folder which has lain so long.
- A command of `--notify` that hangs is ended with all that it has started.
- `watch` tells of an abandoned run however late it looks.
- A PDF invoice is read although another PDF is attached to it uncompressed.
- A title, a footnote or a word that may put amounts in another currency or in thousands gets a question, once for each wording.
- While the servers are out of reach, a firm that has just joined is no longer said to be no member.

Clearing:

- A run in which every book has one receivable slot clears as much as any other. "Certified" is said only of setoffs that passed the final check, which now compares both firms' copies too.
- Colluders who keep a part of the economy from balancing no longer make the run discard it. **A night of 400,000 firms now takes hours,** so `status` warns, and the alert for a late run fires, at eight hours and not at 40 minutes.
- Most long circles and circles of giant debts are cleared, also where their firms have larger debts elsewhere. The README's known issues list those that are not.
- A long ring is cleared also beside a chain of larger debts, and so are most circles through a band of giants, and tangles of accounts over 2⁴⁴ cents. Planes and rivers lose less. **Most nights of 64 firms or more take two to three times as long.** The circuit and its checkpoints changed.
- A long ring is cleared also between two narrow bands of larger debts. Nights of 64 firms or more take a few per cent longer for it, or up to a sixth under `until-balanced`.
- So it is between any number of bands, if those on one side are at most 1,024 firms long and reach no other such ring. Nights of 512 firms or more take about 4% longer, or a tenth under `until-balanced`. The circuit and its checkpoints changed.
- Firms that owe each other over 2⁴⁴ cents both ways never make a night clear less than netting between pairs.
- `until-optimal` first does all that `fixed` does, and no longer opens when the night was settled, unless the cooperative is very large.
- A night counts as settled only if it is within 1% of an upper bound. `until-balanced` goes on otherwise. Without `--audit` or a certificate, `rehearse` gives `fell_back` as `true` or `null`.
- Cooperatives of over 2,048 firms get longer descents, so deep supply chains lose far less.
- `rehearse --usual-slots` pads books as firms' own programs do, so that it can repeat and size their runs.

### Added

- The nightly run: seven servers clear a cooperative's invoices by secure multi-party computation, while any two crash, lie or collude.
- The mode `until-balanced`, for charters and as a flag of `demo`, `rehearse`, `simulate` and `charter close`. It opens only whether the night is
  settled after each stage, so an ordinary night ends early and a hard one goes on.
- `gridlock generate` makes economies like real payment networks, with one invoice a pair, and thin ones.
- Commands for operators and for firms, a page for bookkeepers, and a client library.
- `gridlock-firm`, a program with a firm's commands alone, which contains no server code.
- The publication, and the reports of `demo` and `simulate`, give the `seed` of the solver's coins. `rehearse --seed` repeats that run bit for bit.
- `gridlock charter amend` and `update`: five operators change the terms, move a server or replace an operator. Firms' clients follow by themselves,
  unless they have been away for 300 days (`gridlock-firm renew-charter`). `SealedBook::seal` takes the charter in place of its id.
- `gridlock charter refresh`, and a refresh of the seeds every 30 runs and after each replacement. `StatementBundle::unseal` takes the statement's length.
- Rolling upgrades: an amendment that raises the charter's `version` puts a release's new formats in force.
- `gridlock charter suspend` and `readmit`: a suspended firm has no setoffs, and keeps its book and its statements.
- `gridlock report` writes a page of charts for the manager.
- A Debian package with a hardened systemd unit, a container image, and Prometheus alerts. Metrics now cover the disk, strikes, refusals, latency and the release.
- No two firms are left owing each other, and a run never clears less than netting between pairs would. Rings of any length are cleared where their debts are their firms' largest.
- Firms can read XLSX files and Factur-X and ZUGFeRD PDFs, see what a book adds, changes and drops, and compare lists with a partner. VAT ids' check digits are tested.
- With `--json`, a firm's errors have stable codes.
- `gridlock status` forecasts the open run's minutes and memory, warns if either will not fit, and lists the pairs of servers that would explain all failed checks.
- The firm's page runs wholly in a browser, as one file. Servers take WebSockets on their public port, and the charter has a table `web`.
- A Python wheel.
- `firm choose` and `firm pay-day`: a firm chooses how long its book stands, and lets invoices drop out before they are paid. `firm watch` sends when an export changes, and tells of each setoff.
- A charter with `gives_reasons` lets firms that consent learn whether an invoice matched, differs in amount or was not found.
- `firm notice` writes a dated notice for one partner, and `firm verify-notice` checks it from the charter alone.
- A firm is warned of a partner who is not a member.
- `firm ui` serves the file that the charter vouches for, if the firm has it. The page takes a fresh charter, and says when the charter names a new page.
- The auditor's bound is far tighter, and [takes longer](../../docs/upper-bound.md).
- A security policy, a guide for contributors, a glossary, and checks of licences and documentation in CI.

### Changed

- Colluders can no longer stop a market's clearing with combs, or by booking so many debts that a small cooperative gets the shorter schedule of a large one. [Dense bands still can](../measurements/quality-before-the-interior-point-solver.md#under-attack).
- A firm's setoffs now show the size of the economy's largest debt in five ranges, and no longer to a power of two.
- A large night takes about 7% fewer gates and round trips, and the auditor's bound a tenth fewer. It may clear a few millionths less.
- An idle server uses a fraction of the processor time and syncs that it did. The log adds a block a second, and under a steady trickle of books a receipt may take 250 ms longer.
- Between two firms, the invoice that is longest overdue is set off first, and no longer the lowest number.
- A part of the economy that is hard to clear no longer costs everybody the night. The solver tries again in secret clusters of firms, and a cluster that fails does so alone.
  Setoffs differ from those of earlier versions, and `fell_back` now means that some account was never inside a cluster that balanced.
- A committee sends its most urgent messages first, on one connection to each peer, and asks the kernel for BBR in place of CUBIC.
- A committee leaves its links idle less: non-receivers send while an exchange is under way, narrow tables are permuted faster, and checkpoints take fewer openings.
- `until-optimal` begins as `until-balanced` does, so it now also opens the stage at which the night was settled.
- Committees are held to a timetable from the measured links and processors and the best earlier night, and no longer to a fixed rate. Evidence against servers is kept from night to night.
  An abort in `strikes` no longer names a server on another's word.
- Crates have standard names: `gridlock-committee` is now `gridlock-mpc`, `gridlock-charter` is `gridlock-protocol`, `gridlock-firm` (the library) is
  `gridlock-client`, and `gridlock-ledgers` is `gridlock-bookkeeping`. Commands, flags and JSON keys are unchanged.
- A server takes part once it holds the books in use, and checks or copies older data behind that. Its health is `copying` meanwhile.
- A file whose encoding is in doubt is asked about (`firm encoding`), and no longer read as Windows-1252.
- `/metrics` answers in the OpenMetrics format. The metrics keep their names.
- The demo and the tests share one build, in the development profile. Operators still use `cargo build --release`.
- A charter's founders choose the mode of nightly and of month-end runs. Both are `fixed` by default, and the charter caps the others.
- Signing an enrolment needs the signer's own list (`--firms`) or the one firm (`--id`). `replace-key` needs an operator's `--key`.
- Groups of digits in an invoice number stay apart: `2026-905` matches `2026/0905`, and `20260911` no longer matches `2026/0911`.
- An unknown type, status or sign in an import is asked about (`firm meaning`), and never guessed.

### Fixed

- A cooperative of fewer than 64 firms cleared only a part of a circle of debts over 16,000 times the typical one, and now and then stopped short of the optimum for lack of iterations.
  The limit is now a million times, as for larger ones. With 9 to 63 firms a night takes about 60% more round trips.
- Two crashes soon after other servers had restarted could stall the log for 12 s. It now goes on within 6 s.
- Without a password, any other page on the disk could read a firm's key from Chromium's storage. The page now requires one.
- After a failed sending, the page showed the changed list as if it were saved. It now says that it is not, until it is sent again.
- Servers could tell from the times of `firm watch`'s requests whether the firm had had a setoff. It now sends before it tells, and looks at fixed times.
- A supplier could make the page refuse a firm's export as a false notice, by its choice of a name or number.
- A firm that joined was told to compare the charter's id, which an old or forged history has too. It now compares a fingerprint that covers the amendments.
- While four servers were up, a firm was told that none answered.
- Recovery dropped a firm's padding, so its next book showed its true size.
- After an operator was replaced, a server whose `data/votes` was put back from before could replay the earlier votes as present ones.
- A member that had crashed just before its selection was noticed only after 20 s, and a liar could then have two honest servers listed as a suspect pair.
- `gridlock status` could show a rebuilt server's shorter time for a run.
- Damage to a stored result that no firm asked for went unnoticed, so its copies could be lost one by one. Servers now read them all after a start, and weekly.
- A supplier's e-invoice or PDF of a few kilobytes could take minutes or gigabytes to read.
- A firm that stayed away until its statements were erased could have an invoice set off twice.
- A statement's date was its file's modification time. It is now in the signed publication.
- A raised invoice blocked a whole book, and a wrong `--booked-through` could take a setoff off twice. A doubtful invoice is now held back until the firm confirms it.
- A book sent after the cutoff could enter a run that closed late, and brief clock errors could move the next cutoff. `charter reschedule` sets it.
- Firms or servers could make a server spend disk, memory, processor time or bandwidth [without bound](../../docs/resources/README.md).
- A power cut soon after a server's first start could lose its whole store.

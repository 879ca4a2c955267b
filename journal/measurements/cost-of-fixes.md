# What the fixes cost

The fixes since `07b5525` put correctness before speed. This page lists what each cost in speed, availability or formats. A figure names the commit that it was measured on, or says that it is calculated.

## All together

Measured on one machine with 32 cores, over loopback, in the release build. Each figure is the median of three runs, with their range.

| | `07b5525` | `4304aad8` |
|---|---|---|
| A night of 300 firms and 6,000 invoices (`demo`) | 35 s (32 to 36) | 112 s (110 to 112) |
| Its layers, and its gates for each invoice | 73,000 and 112,000 | 196,000 and 431,000 |
| 28,840 firms send at 1,000 a second, each on its own connections, with a nightly cutoff in the charter and two servers down: all are saved after | 28.9 s (28.9 to 29.0) | 29.3 s (29.2 to 29.3) |
| The median save | 0.27 s (0.25 to 0.28) | 0.48 s (0.47 to 0.52) |
| The 99th percentile | 0.56 s (0.47 to 0.57) | 0.72 s (0.71 to 0.94) |

No cutoff passed during those sendings. No full-size night has been run since the fixes: [the README](../../README.md#measured) has the calculated times.

## Servers

| Fix | Cost |
|---|---|
| [A start checks whose seeds each record holds](../bugs/restored-seeds-outlived-a-refresh.md) | It reads 512 bytes for every book that is kept, in the background, before the server can say "erased". |
| [Erased seeds are not called damaged](../bugs/erased-seeds-were-called-damaged.md) | A file of a run's seeds that a bad disk turns wholly to zeros is fetched again without a warning. |
| [A copy of the charter is synced](../bugs/an-updated-charter-was-not-synced.md) | Two syncs for each copy that `charter update` or `amend` replaces. |
| [Operators are told on three servers' word](../bugs/operators-were-told-on-too-few-words.md) | With fewer than three servers, `charter amend` fails for terms that are in force. `status` says "between two phases" if no three name the same. |
| [A proposal waits for a restart](../bugs/a-proposal-had-lapsed-at-once.md) | Proposing an enrolment before any server runs takes 30 s. A silent server adds up to 3 s to signing. |
| [A cutoff that a book has missed stays](../bugs/a-rescheduled-run-ignored-a-saved-book.md) | A rule of the log changed. Such a run can only be closed, and if four clocks were ahead it bears the date of a cutoff that has not come. |
| [A repeated write of seeds syncs](../bugs/a-repeated-write-of-seeds-did-not-sync.md) | One sync of a folder for each such write. A check that a run's files are held syncs two folders while a write is under way, and once after a failed one. While those syncs fail, that server signs no result and joins no committee that needs its files. |
| [A rescheduling cannot back-date a run](../bugs/a-late-rescheduling-back-dated-a-run.md) | The replicated state's format changed. It takes one more round of the log, and four clocks that agree. |
| [A late close was confirmed](../bugs/a-late-close-was-confirmed.md) | There is a new refusal. |
| [Five things that operators, managers and firms were shown were not so](../bugs/five-untrue-displays.md) | The formats of the replicated state, of `data/nights` and of the answer about nights changed. The state holds 120 nights' figures. |
| [A charter from before an amendment misdated a notice](../bugs/an-old-charter-misdated-a-notice.md) | The formats of attestations and notices changed, so earlier ones no longer verify. |
| [A raised expiry and an abandonment revived a book](../bugs/a-raised-expiry-revived-a-book.md) | A rule of the log changed, and the format of an enactment, which is in every amended charter. |
| [An overtaken request for a refresh](../bugs/an-overtaken-refresh-was-confirmed.md), and [an old copy of the charter](../bugs/an-old-copy-undid-an-amendment.md) | Operators must propose it again. |
| [An interrupted demo left a folder that the next refused](../bugs/interrupted-demo-blocks-its-folder.md) | Nothing |
| [A healthy committee was judged by a night with another schedule](../bugs/judged-by-another-schedule.md) | When the solver's schedule changes, one night has the looser timetable of a first night, and its forecast comes from the formula. |
| [A release with newer time zones forked the state, and nothing noticed](../bugs/time-zones-fork-the-state.md) | A change of a zone's law needs an amendment. Each close encodes and hashes the whole state, which pauses the log as a snapshot does, and adds seven entries. The log has a new command. |
| [An amended expiry skipped standing books](../bugs/amended-expiry-skips-standing-books.md) | Nothing |
| [Books could overfill a run for good, and shut out honest ones](../bugs/books-that-do-not-fit.md) | The default quota was 1,048,576 slots, and is now a share: 60 among 400,000 firms. Larger books take spare room, so only a quota of its own makes a large firm safe from hostile ones. A run is at most `max_run_slots`, and no longer twice that. A book with many partners needs a larger quota. The default disk for books rises from 256 GB to 460 (calculated). Each enrolment takes a pass over all firms. The account, the refusal of a large book, the snapshot and the default charter's id changed. |
| [A runner's thread begins again](../bugs/a-runners-thread-is-gone-for-good.md) | Nothing |
| [Damage that shows after the start is rebuilt](../bugs/damage-stops-a-server-at-every-start.md) | Nothing |
| [A requested refresh covers the books that were saved during it](../bugs/books-saved-during-a-refresh.md) | In a busy cooperative a request or a replacement brings two refreshes in a row, so firms have one night to have the first one's statements attested. The snapshot's format changed. |
| [A wrong sequence number is damage](../bugs/a-wrong-sequence-number.md) | Eight more bytes in each write to a store |
| [A lost journal is damage](../bugs/a-lost-journal.md) | Such a store is rebuilt whole |
| [A lost older journal is damage](../bugs/a-lost-older-journal.md) | Eight more bytes in each write to a store, and 44 more again in the log's, whose format changes. A start replays the log's journals twice. |
| [A bad sector stopped a server at every start](../bugs/a-bad-sector.md) | After an `EIO` a server reads its stores through before it stops: 5 minutes for 140 GB at 500 MB/s (calculated), and twice that if it finds a bad file. |
| [A run's file that cannot be read is fetched at once](../bugs/a-bad-sector-in-a-checkpoint.md) | One read that fails for a moment costs a download of that file |
| [A voter that is far behind stores only what it votes for](../bugs/a-voter-kept-every-block.md) | A server that is over 12 views behind gets new blocks only as it collects or applies them, and is no spare source of them until then |
| [The log's timeouts grow only while views fail](../bugs/timeouts-grew-while-votes-were-missing.md) | Where all disks or links are slow, the first doubling waits for two views to end, and each later one for one more. In the simulator at `cb91d9b`, with two faulty servers and syncs of 4 s, the log got going after 338 to 452 s, and without the fix after 257 to 445 |
| [The log's timeouts grow while only two leaders succeed](../bugs/censors-keep-timeouts-short.md) | While a third server is down, two liars have one more way to stretch them. They also grow, and slow every save, while only two honest leaders can deliver a block |
| [A signer waits for slow servers](../bugs/a-lapsed-proposal-was-signed-among-slow-servers.md) | Up to 30 s for a signature, while fewer than five servers answer and calls to others time out |
| [A flaky disk passed for a bad sector](../bugs/a-flaky-disk-passed-for-a-bad-sector.md) | A bad sector is read 16 more times, and a disk may take seconds for each. |
| [A failed read was misread](../bugs/a-failed-read-is-misread.md) | Nothing |
| [A failed read erased a result](../bugs/a-failed-read-erased-a-result.md) | An unreadable file takes its room until its new copy is whole. |
| [A failed read left seeds behind](../bugs/a-failed-read-left-seeds-behind.md) | An error while leftover seeds are overwritten stops the server. |
| [Crashes between two steps](../bugs/crashes-between-two-steps.md) | Two more syncs at a start |
| [A large store goes on taking writes](../bugs/a-large-store-halts-for-good.md) | One more thread for each store, and we call parts of fjall that it does not document. While books come faster than they are compacted, as they may when a disk is rebuilt, that server's saves wait for seconds at a time. |
| [Books got into the wrong run while a close was late](../bugs/books-in-the-wrong-run.md) | Where there are cutoffs, a save takes a second round of the log (0.3 s in place of 0.1 on one busy machine, just before `b4d27b0`), and a book must be complete so much earlier. While books arrive, each server logs up to one more small entry a block. The log has a new command, attestations carry no time, and the snapshot changed. |
| [A long expiry hung all seven servers](../bugs/long-expiry-hangs-the-servers.md) | Nothing |
| A doubled timeout holds only without further stand-bys | The replicated state's format changes. Up to two more log entries an attempt. If the honest five need longer timeouts, they earn them again when a server returns. While one committee works, the others lose the doublings that it does not need. A server that stands by and then stays away is waited for twice as long each time in a run, up to 11 minutes. |
| No replacement of an operator is signed before it is allowed | A status has one more field, `replacements_allowed`. Signing a replacement takes three servers that answer. |
| `charter update` and `amend` wait for restarting servers | While fewer than three servers are ready, they take a minute. `update` then fails if all that are up are still catching up. |
| Known liars rank last, and a replacement clears its seat | The same format. A slow committee stays if all others have failed a check. |
| Operators sign only what they were shown, and only when it is due | One more command and flag for each signer. A close, an abandonment, a rescheduling or a refresh cannot be signed unless three servers answer. |
| Calls to the run port are greeted by four threads, and browsers count by their own addresses | Handshakes on the run port use four cores at most. An operator with a web server must set `proxy` and one header. |
| Leaders of the log are not banned | Two liars can hold the log for 3.2 s in every round of seven views, where it was once in ten minutes (calculated). Under that attack and 500 books a second, 99% of saves took up to 9.8 s, where it was 0.9 s. The benchmark `abuse` now [fails its limit](../bugs/stalling-leaders-slow-saves.md) of 99% of saves within 2 s: 76.5% were, at `54a0291`. Servers that are down cost what they did. [The comparison, with its commits](../bugs/two-liars-take-over-the-log.md). |
| [Liars could outrun the download of a snapshot](../bugs/liars-outrun-a-snapshot.md) | One more snapshot on the disk for each peer that fetches one, so two liars can take 3 GB more at full size (calculated). A block that is not in memory is read twice before it is applied. A new query between peers. |
| [Snapshots piled up before a slow disk](../bugs/snapshots-pile-up.md) | A slow disk skips snapshots while liars fill the log. If two of the four honest peers of a server that is far behind do so, it may find none that three list until the junk slows down. |
| [The blocks after a snapshot were collected in vain](../bugs/collecting-blocks-after-a-snapshot.md) | One more look-up in the store for each block that is fetched, and its id in memory until it is applied |
| Dials outlive their calls, and look-ups are shared | A dial by name takes up to 2 ms longer. If a name changes while its name server is slow, one dial goes to the old address. |
| Intervals are measured on the monotonic clock | Nothing |
| `serving` needs votes that get out | A server that is too slow to vote for 10 s says `paused`, and its alert fires. |
| Messages of another epoch are dropped | Each of the consensus library's messages carries its epoch, so servers of 07b5525 cannot talk to newer ones. |
| The journal of votes is dropped only after the proof is stored, and is not taken for missing when it cannot be listed | One more sync and round trip whenever the consensus library starts |
| [`serving` means that all books are held and checked](../bugs/serving-too-soon.md) | After a start a full-size server takes part as soon as before, but says `serving` some 25 minutes later (calculated), so a rolling upgrade takes about three hours. It says `copying`, and `/health` gives 503, whenever it fetches a book, and for a moment after each publication. |
| ["Erased" covers the runner's seeds and what was set aside](../bugs/erased-too-soon.md) | A server says it later: after it has fetched the refresh, and after a rebuild only once it serves. What was set aside takes its space for longer. |
| [Large books are copied once](../bugs/large-books-are-copied-for-ever.md) | A malicious server may draw another 8 MiB/s from each peer, for seeds. |
| [A torn write costs only itself](../bugs/torn-write-drops-the-store.md) | 37 bytes more for each sync. Each start reads the journals twice. We depend on the format of fjall 3's journal. |
| [Stores survive a power cut after a flush](../bugs/power-cut-after-a-flush.md) | The stores' format changed. Compaction now rewrites books, so by calculation a full-size server writes each 15 to 20 times in its life, where it was about 3, and may need twice the space of its books. That slows the rebuilding of a disk. It was not measured at full size. A store may hold 64 MiB more in memory. |
| [A round has an allowance for doubled timeouts](../bugs/hoarded-timeout.md) | The replicated state's format changes. With six or seven servers up, five who need a timeout of 40 s or more get it up to half as late again (calculated). |
| [A short call cut off a long upload](../bugs/a-short-call-cut-a-long-upload.md) | A machine that vanishes without a word is noticed only when the oldest call times out. By calculation that is 25 s and not 3 during a small save, and up to 19 s and not 4 behind the longest entry of the log. |
| [A short list of amendments was taken for the whole](../bugs/a-short-list-of-amendments.md) | One more request to each server when a charter is out of date. |
| [A refused amendment or enrolment could be used weeks later](../bugs/refused-request-used-later.md) | Operators must finish signing within seven runs. After the first seven, proposing and signing need three servers. Amendments, enrolments and a charter's history have a new field, and there is a new refusal. |
| [Servers saw every book's numbers of invoices and partners](../bugs/shape-shows-the-size-of-a-book.md) | By calculation for the solver of `dfa1408`, a full-size market's night far apart takes 6.2 hours for 6.0, and one of mostly small books [7.9 for 7.3, now that the shape is a seventh of the quota and hides fewer books](../bugs/padded-nights-over-eight-hours.md). Smaller cooperatives pad more: with 300 firms and 9,000 invoices the circuit has 1.8 times the gates and 4% more layers, and with three firms 6 times and 4%. A small book takes 8 kB on a server for 3. The charter has a new limit, which changes its id. Padding [makes a night heavier](../bugs/padding-hid-a-thin-economy.md), so some cooperatives of middling size get fewer polishes, and it [needs more room behind a backlog](../bugs/padding-ended-small-books.md). |
| [A cut quota ended small books for their padding](../bugs/padding-ended-small-books.md) | A cut frees the room of a book of the usual shape only when that is replaced or expires, unless it goes below 12 or the usual shape is lowered too. |
| [Padding hid a thin economy from the solver](../bugs/padding-hid-a-thin-economy.md) | Beyond 8,192 firms, a night in which most books have the usual shape takes about 1% longer (calculated). A sum in the replicated state changes its meaning. |

## Firms

| Fix | Cost |
|---|---|
| [A confirmation covers just the doubts that were shown](../bugs/a-confirmation-outlived-the-cutoff.md) | An amount in doubt takes two sendings, even with `--as-stated`, and another if it is changed in between. The list, `shown.json` and a book's backup have a new format, so the backup of an earlier book with a confirmed invoice cannot be read. |
| [What `watch` names is not confirmed unseen](../bugs/a-confirmation-covered-what-watch-named.md) | A doubt that only `watch` has named takes two sendings by a person, even with `--as-stated`. |
| [An answer covers no credit note from elsewhere](../bugs/an-answer-covered-another-computers-credit-note.md) | An open question about a credit note takes one more sending after another computer has saved a book. |
| [A booking hides no merged debt](../bugs/a-booking-hid-a-merged-debt.md) | While a setoff with that firm is stranded, a row may wait for one more run or answer after a booking. |
| [A payment hides no merged debt](../bugs/a-payment-hides-a-merged-debt.md) | While a setoff is stranded, all rows with that firm and side wait until a person says that it is booked, also under `watch`. A confirmation is asked for again when another such invoice or a held-back row goes or shrinks. A row that falls during a run sits out the next if another with that firm has gone or shrunk too, unless it is sent again between them. |
| [A credit note counts under another number](../bugs/credit-note-with-another-number.md) | It may hold back the invoices of a namesake, or stop new invoices until its id is given. |
| [A credit note counts under another VAT id](../bugs/a-credit-note-under-another-vat-id.md) | A namesake's e-invoices may wait for one confirmation, as may those of a firm whose number a stranger's credit note happens to name. `amendments.json` has one more field, and the books are read once more while such a note is open. |
| [A mistyped number is not believed](../bugs/a-credit-note-with-a-mistyped-number.md) | After a credit note for an invoice that is in no book and no file, the e-invoices with that firm, on both sides, wait for one confirmation. |
| [A third number is held back](../bugs/a-debt-came-back-under-a-third-number.md), and [a reopened credit note is asked about](../bugs/an-answer-covered-a-reopened-credit-note.md) | In a recovered folder, a held-back row makes all with that firm and side wait until the erased runs are said to be booked. A credit note may take one more confirmation. |
| [A number with another date waits for its run](../bugs/a-number-was-redated-during-its-run.md) | An invoice whose date is corrected during a run must be sent again after it. |
| [A credit note with an unknown party](../bugs/credit-note-with-an-unknown-party.md), and [instalments](../bugs/equal-instalments-counted-once.md) | Such files are errors until a person puts them right. |
| [An answer about signs holds for one layout](../bugs/an-answer-about-signs-spread.md) | A firm is asked again when it adds a layout with the same header for amounts. |
| [`verify` covers a book's signature](../bugs/verify-passed-an-altered-signature.md) | The format of a folder's books changed, by 32 bytes. |
| [A supplier wrote whole lines into a message](../bugs/a-supplier-writes-lines-into-a-message.md) | A name or number is kept with spaces for its control characters, and cut after 200 bytes. |
| [Files were imported wrongly without a word](../bugs/files-are-imported-wrongly-without-a-word.md) | One more question, and some files that were read are now errors. `import.json` has a new field. |
| [A small file hung the importer, or took all memory](../bugs/a-small-file-hangs-the-importer.md) | A file may have 64 MiB and 524,288 rows, so a larger export must be split. A PDF that is encrypted, or whose invoice is packed otherwise than by deflate, is refused. A workbook is parsed twice. `--json` lists 10,000 findings at most. |
| [A PDF was read otherwise than a viewer shows it](../bugs/a-pdf-is-read-otherwise-than-it-is-shown.md) | A PDF whose cross-reference table is damaged is refused, though a viewer would mend it. The attachment is unpacked twice. |
| [Empty blocks in a PDF hung the importer](../bugs/empty-blocks-hang-the-importer.md) | Nothing |
| [Cells' formats and further currencies are heeded](../bugs/files-are-imported-wrongly-without-a-word.md) | An invoice's number to which a cell's format adds letters must be entered as text. A file with two columns of currencies that differ needs one of them chosen. |
| A stale folder no longer undoes a saved book | `invoices.json` has a new form, and is written once more in each sending. A second computer must `recover` before each edit that follows the other's, and before it lists again what the other withdrew, and `watch` stops until somebody does. |
| `watch` keeps withdrawn invoices out | The folder has one more file. To bring such an invoice back, a person must send it. |
| [A long list of contacts took minutes](../bugs/a-long-list-of-contacts-takes-minutes.md) | Nothing |
| [A supplier's file rewrote the contacts](../bugs/a-suppliers-file-rewrites-the-contacts.md) | After `recover`, contacts must be given again, or `import.json` copied. |
| [A corrected e-invoice is not set off twice](../bugs/corrected-einvoice-set-off-twice.md) | Corrections and final invoices that name earlier ones are cleared only from a ledger. After a credit note, a partner's e-invoices may wait for a person, as does a number that is used again. The list and the backup have one more field for each invoice. |
| [A debt that is billed anew is not set off twice](../bugs/debt-billed-anew.md) | When an invoice leaves a ledger after its setoff, new ones with that firm and side wait until a person says that it is booked. When one leaves while its run is being cleared, they wait for the next sending. The list and the backup have two more fields for each invoice. |
| [A bad file costs no pay day](../bugs/a-bad-file-costs-a-pay-day.md) | The folder has one more file. |
| [A thief drops no credit note that was in a run](../bugs/a-newer-book-dropped-credit-notes.md) | After a key is replaced, a new folder may ask again about credit notes that had been answered for. Less padding can be chosen only after a newer book has been replaced or recovered. |
| [An edit is not undone by `watch`](../bugs/an-edit-hit-too-much-or-was-undone.md) | `withdraw` and `pay-day` are refused while `watch` lists new files, and so is a second `watch --notify`. The folder has two more empty files. |
| [A whole export does not undo another computer's changes unasked](../bugs/a-whole-export-is-only-warned-of.md) | A true export from a restored folder or a second computer often takes a second sending with `--as-stated`, or `recover` first. Until then the newer book stands, with any invoice that has since been paid. |
| [A new folder asks about what a thief may have changed](../bugs/thief-locked-a-firm-out.md) | Also after a key was merely lost, invoices with a pay day wait for one confirmation, as do those that may be older than the kept statements and are not said to show their setoffs. A limit or padding that the firm had itself loosened in that time comes back. |
| [A credit note is neither passed over nor forgotten](../bugs/credit-note-passed-over.md) | One that names no invoice that was sent, or a number that both sides have, holds back both sides with that firm. The backup has one more field. The folder has one more file. With over 32 unanswered credit notes and corrections, a recovered folder asks about every partner. |
| [A credit note is judged again](../bugs/a-credit-note-was-judged-once.md) | If another folder saves the next book after one was seen, it may hold back both sides with that firm. `amendments.json` has two more fields. The history is read once more when a credit note is judged. |
| [A credit note without a number does not lapse](../bugs/a-credit-note-without-a-number-lapsed.md) | The e-invoices with that firm, on both sides, wait for one confirmation, however much later they come. |
| [A reused number keeps its setoffs](../bugs/a-reused-number-forgot-its-setoffs.md) | A number that was used again unasked takes one confirmation when it first comes without that run booked, as an e-invoice does. |
| [An old export bills no debt anew](../bugs/an-old-export-billed-a-debt-anew.md) | A row that returns to an amount at which it was held back waits again, and so may one that has grown since it showed a run, unless that run is said to be booked. |
| [A debt that is billed anew at the cutoff is held back](../bugs/debt-billed-anew.md) | A sending that misses its cutoff takes twice as long, and if it breaks off then, the earlier book stands. A book's header and its record in the log and the state name a run: 2 or 3 more bytes stored, and 16 in memory for each kept book (calculated). A folder without the receipts of its books, as after `recover`, may hold a row back during a run although it went ahead before. |
| [A folder reckons with books that it has never seen](../bugs/debt-billed-anew.md) | After `recover`, a ledger's new rows may wait for the run that is being cleared, and for the next sending. Until the next statement, any credit note for an unknown invoice holds that firm's invoices back. |
| [More rows may bill a debt anew](../bugs/debt-billed-anew.md) | Rows that came since the last cutoff before an invoice left, or that have come back, wait like those that came after it. |
| [A replaced late book hides no later one](../bugs/receipts-of-a-replaced-late-book.md) | If a folder lacks the receipts of a book that was saved during a run, all books up to that one count as being in the run, so more new rows may wait for it. |
| [New invoices do not wait for setoffs that cannot come](../bugs/new-invoices-waited-for-nothing.md) | Nothing |
| [A confirmation answers only for what was asked](../bugs/corrected-einvoice-set-off-twice.md) | A new number or date that is in doubt takes two sendings, even with `--as-stated`. |
| [Another date is always asked about](../bugs/a-number-with-another-date.md) | An invoice whose date is merely corrected waits until its setoff is booked. |
| [A credited e-invoice does not come back](../bugs/a-credited-einvoice-came-back.md) | An e-invoice that uses such a number again waits for a person. `amendments.json` has one more field. |
| [A book carries unlisted pay days and credited numbers](../bugs/a-bad-file-costs-a-pay-day.md) | The backup has a second part, within the same length, and the folder three more files. If that part had no room, or the book is no longer kept, a folder that takes the book over asks once about each invoice that comes on the list and is not dated later, and for 31 days about each without a date. |
| [A book carries what was withdrawn](../bugs/watch-sent-a-withdrawn-invoice-again.md) | The backup's second part has one more field, within the same length. If the numbers had no room, `watch` in a folder that takes the book over adds no invoice of those firms and sides until a person sends a whole list with one of theirs. |
| [A thief cannot drop a pay day or a credit note unnoticed](../bugs/thief-locked-a-firm-out.md) | Also after a key was merely lost, a new folder clears nothing old until a person confirms it. For 31 days that goes for each new invoice without a date too, and the next e-invoice of each earlier partner waits once. |
| [A thief's pay day does not outlast the key](../bugs/a-thiefs-pay-day-outlasts-the-key.md) | After a key is replaced, an old folder asks as a new one does, unless it has sent every book itself. That goes for a firm with two computers and no thief too, and a limit that the other computer had loosened comes back. The folder has one more file. |
| [Undated and postdated old bills are asked about](../bugs/a-bad-file-costs-a-pay-day.md) | After a new key or a book without room, a new invoice that is dated ahead waits for a confirmation for 31 days. So does, at any time, one that uses an old number again where either has no date, and one that comes back with a pay day. |
| [One supplier's credited numbers stop no others](../bugs/one-credit-note-fills-the-backup.md) | The backup's second part has one more field, within the same length, and the folder one more file. A part that does not fit is packed up to ten times in place of four. The program of `c01a30e` takes the new part for empty, and the new one takes the old part for cut short, so a firm's computers must be upgraded together. |
| [A book carries stranded setoffs](../bugs/a-new-folder-knows-no-erased-setoff.md) | The backup's second part has a second new field since `c01a30e`, within the same length, which leaves less room for the others. (A third, with [the day of the last withdrawal](../bugs/old-withdrawals-fill-the-backup.md), was undone.) A recovered folder asks about the rows with those firms until the erased runs are booked. |
| [A correction with an unknown number is doubted](../bugs/a-correction-with-a-mistyped-number.md) | That firm's e-invoices that were already sent wait for one confirmation, also if the number is true and its invoice never came here. |
| [A whole sending forgets fewer withdrawals](../bugs/a-whole-sending-forgets-withdrawals.md) | Where the numbers had no room, `watch` waits for a person's sending for each firm, and not once for all. |
| [A stale folder asks after a book that is gone](../bugs/a-bad-file-costs-a-pay-day.md) | All its old invoices wait for one confirmation. The folder has one more file. |
| [A takeover drops less](../bugs/a-takeover-dropped-three-things.md) | Old invoices wait for a confirmation after a book of the earlier format. One that is held back anyway when a folder comes to doubt a book, or has doubted one and then misses another, may take a second confirmation. A thief's stricter limits reach an old folder too, until `choose` undoes them. |
| [A confirmation answers only for what was shown](../bugs/a-repeated-sending-confirmed-a-new-debt.md) | The folder has one more file. After `recover`, what was held back is named once more before it can be confirmed. |
| [A later credit note is asked about too](../bugs/a-confirmation-covered-a-later-credit-note.md) | A confirmation that comes with a new credit note of that firm takes one more sending. |
| [A confirmed amount hides no merged debt](../bugs/a-confirmed-amount-hid-a-merged-debt.md) | A row that has grown while another's setoff is stranded takes two sendings, even with `--as-stated`. |
| [`watch` does not guess what is booked](../bugs/watch-guessed-what-was-booked.md) | After booking a statement, a firm must send once with `--booked-through`. Until then the invoices that it set off in part are held back. |
| [No gaps in the statements](../bugs/gap-in-the-statements.md) | While fewer than five servers agree, a statement that follows a run without one is shown only by its number. A firm's folder has one more small file. |
| [`watch` waits for a slow server](../bugs/watch-failed-on-a-slow-server.md) | While only one to four servers answer, a round takes a minute longer, and its setoffs are told that much later. |
| [Three servers for the cutoff that is shown](../bugs/one-server-set-the-cutoff.md) | With fewer than three servers in agreement, no cutoff is shown. |
| A former operator's signature on a notice does not count | A notice has a new format and is two fifths longer. It can no longer be verified once fewer than five of its signers serve: after the third replacement, or the first if two servers were down. While a server is down, each new statement takes 0.5 s longer to fetch. |
| [The longest overdue invoice comes first among any number](../bugs/order-beyond-64-invoices.md) | A slot has no priority, and its other options have moved. The sorts of the join and the catch-up compare about 19 more bits at full size: up to 1,000 ANDs an invoice, or under 1% of a first night (calculated). |
| An answer's length is bounded by its question | Nothing |
| A thief's escrow and backup are not believed | After any replacement of a key, the recovered list and the old statements show ids without names, and contacts must be given again. A number that was used twice is asked about again, and `watch` takes no run as booked until a person says so. Each row is hashed whenever a book is opened. |
| A firm's files are checked and mended | `firm.json` has a new field. A sending reads the kept books and statements once more, and `verify` builds up to seven trees for each statement. |
| [A backup has one length](../bugs/backup-length.md) | It has 128 bytes a slot, where it had 64. So a book takes 73% more to send and to store: 240 GB for 35 full nights, where it took 140 (calculated). A book counts as large from about 420 slots, where it was 700. Quotas are as before. |
| [`watch` keeps its time](../bugs/notify-command-stopped-watch.md) | A round that sends takes about 4 s longer, and each statement that is fetched 1 to 1.5 s (calculated). A command for telling is ended after a minute. |
| [A firm is told where it stands](../bugs/firm-not-told-its-standing.md) | An account on the wire has one more field. |
| The page's store resists other local pages | A firm cannot choose its password, and must write it down. A store of an earlier page needs the recovery code. |
| [Missing attestations are asked for again](../bugs/former-operator-forged-a-notice.md) | After an outage, each statement that lacks a signer is attested once more. One that can no longer gain any costs one more request a night. |
| [A number's tag is all hash](../bugs/notice-binds-a-number-weakly.md) | Every number has a new tag. A program that lays out its own books must give `Options::for_number` to have them set off by number. |
| [A charter's file expires](../bugs/old-charter-outside-a-firms-folder.md) | A copy that was not confirmed for 300 days must be had again, or its date renewed by hand. That also holds for a download that kept an old date, and for a copy that its user cannot write. |
| A hanging `--notify` command is ended whole | It runs in a process group of its own, so it cannot ask for a password on the terminal, and it ends when `watch` does. |
| `watch` tells of every abandoned run | `watch.json` has one more field. |
| [Python's `watch` loses no event](../bugs/watch-lost-events.md) | One synced file for each event. A setoff at which a loop ends comes again, and no file is sent until a loop has gone past it. |
| [An interrupted `send` is not forgotten](../bugs/an-interrupted-sending-was-forgotten.md) | Two more synced writes for each `send` of files, to the new `unlisted.json`. After an interruption the files must be named again. |
| [Nor is an interrupted `send --add`](../bugs/an-interrupted-addition-is-forgotten.md) | `unlisted.json` has a new format. If the files have since changed or gone, a bare `send` is refused until the whole book is sent. |
| [Chosen columns capture no other file](../bugs/chosen-columns-captured-other-files.md) | A mapping in `import.json` has one more field. The page asks again when an export's header changes, and a choice that contradicts an earlier or a built-in one needs `--for`. |
| [The page undoes no withdrawal](../bugs/the-page-sent-what-it-had-shown.md) | After a withdrawal, files that still have the invoice must be added anew. |
| [A paid row takes its invoice out](../bugs/a-paid-row-left-its-invoice-in.md) | An open invoice is left out, and named, if a credit, a payment or another file's closed row has its firm and number by chance. |
| [So does one of an unknown contact](../bugs/a-paid-row-of-an-unknown-contact.md) | An open invoice is left out, or `send --add` is refused, if such a row has its side and number by chance. That lasts until the contact is given and the files are sent again. |
| [And one under another id](../bugs/a-paid-row-under-another-id.md) | If two firms share a name and an invoice number, one's paid row takes the other's invoice out, unless the same file has that as open. It is named as left out or dropped. |
| [`watch` takes no old file for news](../bugs/watch-took-an-old-file-for-news.md) | `watch.json` has a digest for each invoice. With `--book-stands-days`, or after its pay day, an e-invoice takes part again only when a person sends it or its file is written again. |
| [Nor one that it reads late](../bugs/watch-still-took-old-files-for-news.md) | One more synced write for each `send` of files, to the new `given.json`, and two digests for each invoice in `watch.json`. New invoices in an export that is older than a person's last sending wait for the next export, and are named. `watch` leaves a withdrawn number out until a person sends it, even if it is used again, and so long it takes room in the backup of each book. |
| [Nor one whose bill was paid when it was first read](../bugs/a-row-that-was-paid-when-first-read.md) | An open invoice that another file contradicted by mistake stays out, and is named, until a file with it is written again or a person sends it. |
| [A payment needs no sign](../bugs/a-payment-without-a-sign.md) | More rows can share an open invoice's firm and number by chance. |
| [No choice of columns is passed over](../bugs/a-choice-of-columns-was-passed-over.md) | A file may be asked about again after columns were chosen for another. |
| [No withdrawal passes for saved that did nothing](../bugs/a-withdrawal-that-did-nothing.md) | Nothing |
| [A killed sending hides no newer book](../bugs/a-killed-sending-hid-a-newer-book.md) | Nothing |
| [Hidden rows are not sent](../bugs/hidden-rows-were-sent.md) | A workbook with a filter or a folded group in a visible sheet is refused until its rows are shown or deleted. |
| [Servers do not see whether a list has changed](../bugs/servers-saw-whether-a-list-had-changed.md) | Up to 24 more books for each run in the log and in the firm's folder, which every later command reads. Another computer's folder is behind after each. Of the 100 books that a firm may send for a run by default, as few as 76 are left for real changes. |
| [An edit revives no expired book](../bugs/an-edit-revives-an-expired-list.md) | After an expiry, a firm that only ever adds must send its list once. |
| [Nor does `watch`](../bugs/watch-revives-an-expired-list.md) | Once a book's last run has closed, the open invoices of untouched files, such as a folder of e-invoices, stay out until those are written again or a person sends them. Each listing reads the folder's history once more, and makes one more synced write, to the new `unsent.json`. |
| [Nor after a repeated book](../bugs/watch-still-revived-expired-invoices.md) | One more synced write for each sending. |
| [Large books wait for each other](../bugs/large-books-timed-out-behind-each-other.md) | While a client sends or fetches a large book, its later requests take longer to fail: a second for each 100 kB of the largest. |
| [Nor is an ended book revived](../bugs/an-edit-revived-an-ended-book.md) | A firm that withdraws invoices to fit its new quota must then send its list or its files. |
| [No sending races `watch`](../bugs/a-sending-raced-watch.md) | A `send` or `recover` that meets another program's listing must be repeated. |
| [`watch` remembers what it has read](../bugs/watch-forgot-what-it-had-read.md) | Removing a mistaken credit note no longer brings its invoice back from an untouched export, and an e-invoice that waited behind an error stays out if a person has sent meanwhile. `watch` says so: write the file again or send it. `watch.json` has two more fields and never shrinks: by calculation it gains about 150 bytes for each e-invoice, and for each row of an export that the list has overruled. |
| [Unsaved pay days outlast a newer book](../bugs/a-newer-book-dropped-an-unsaved-pay-day.md) | Nothing |
| [The page forgets files that were sent](../bugs/the-page-kept-deleted-files.md) | To change one file after Send was pressed, all must be added again. |
| A PDF beside an attached one is read | Nothing |
| [Titles are asked about](../bugs/a-titles-own-words-are-not-understood.md) | A file of the firm's own with a title or a footnote waits for one answer on each side, and `watch` sends nothing until then. It is asked again when the words change, as they do with the month in some languages. |
| [No warning by an old list of members](../bugs/an-old-list-of-members.md) | Without the servers, `check` does not point out a mistyped id. |

## Clearing

Each row's hours are for its own change, and without padding. With all of them and the default padding, the market of 400,000 firms is [calculated](../bugs/padded-nights-over-eight-hours.md) at 3.5 hours in one region and 6.5 far apart.

| Fix | Cost |
|---|---|
| Certifying the setoffs, and comparing both firms' copies | One more step in every run, about as long as the distribution (calculated). A certified run opens one more bit, which is always set. The circuit and its checkpoints changed. |
| Splitting, against dense bands of colluders | Over 128 firms only. By calculation, 4 million million gates and 160,000 layers at 400,000 firms. A member's live heap grows by a tenth on a market, and at worst from 556 to about 950 bytes an account, where the forecast allows 1,110. With the three fixes below, such a night goes from 36 minutes to 5.1 hours far apart, and from 150 GB to 1,270 GB sent by each member. A night of 2,000 firms has three times the layers. The trusted core gains a sort of any table. |
| Pivots, for long and giant circles | Every night. Up to 128 firms, it has 1.4 to 1.7 times the layers and gates of `07b5525`. By calculation, 1.3 million million gates and 80,000 layers at 400,000 firms. The trusted core gains a forest that cuts its cycles. |
| Polishes, and pivots past dead ends and on whole accounts | Under 64 firms, hardly any layers. From there to about 2 million accounts, 2.2 to 2.9 times the layers, and 2.4 times the gates on a market of 1,000 firms. By calculation the market of 400,000 firms goes from 5.1 to 5.6 hours far apart, and a night of over 8 million accounts is as it was, except that 48 pivots go beyond 12.5 million. Memory was not measured: a polish has no more rounds of splitting than the second solve. Colluders' setoffs can show the scales of the polishes. |
| [Pairs are netted in full before the pivots](../bugs/pivots-broke-the-floor.md) | One more pair netting, if some book has over 16 slots a side and the night has at most 8 million accounts. By calculation that is about 500 layers, and under 0.2% of the gates of a full-size night. |
| [Pivots that keep upstream of a band](../bugs/long-and-giant-circles.md#a-ring-between-two-bands) | 16 more pivots, from 64 firms up to a weight of 8 million. By calculation that is 3 to 7% more layers, and the market of 400,000 firms goes from 5.6 to 5.9 hours far apart, or from 2.2 to 2.6 under `until-balanced`. The circuit changed. |
| [Dead ends are peeled off](../bugs/long-and-giant-circles.md#a-ring-between-many-bands) | Up to 16 more steps and eight more pivots, from 512 firms up to a weight of 8 million. Against `640f95c`, nights of 3,400 to 5,000 firms had 2% more gates and 3% more layers. By calculation the padded market of 400,000 firms goes from 6.2 to 6.5 hours far apart, or from 2.6 to 2.9 under `until-balanced`. The circuit and its checkpoints changed. |
| `until-optimal` begins with the fixed schedule | Up to about 2 million accounts it takes at least as long as `fixed`. It opens fewer bits. |
| Calling a night settled only near its bound | `until-balanced` and `until-optimal` find a bound before the first sweep and after each solve, and go on for longer where it is loose. The bit that they open now depends on that bound too. A good night can be flagged as fallen back. |
| Long descents at every size | By calculation, about twice the gates of the solves at 400,000 firms. |

# Bugs

One page for each bug found since `07b5525`: how it showed, its cause, its fix and its test. A note in brackets is the state at which the page ends. [The known issues](../../docs/known-issues.md) say what is open today.

## Pages with several bugs

- [Bugs found by the fault schedules](bugs-found-by-faults.md)
- [Bugs found by liars](bugs-found-by-liars.md)
- [Two stalls of about ten seconds](two-stalls.md)
- [Paid bills that came back](paid-bills-that-came-back.md)
- [What a book forgets](what-a-book-forgets.md)
- [Four false words about runs](false-words-about-runs.md)
- [Due dates under unlisted headers, and instalments that look like sums](unlisted-due-dates-and-instalments.md)

## Backups and restores

- [A restore that was dropped forked the charter](a-dropped-restore-forked-the-charter.md)
- [A backup was not what it said](a-backup-was-not-what-it-said.md)
- [Root followed the service's links](root-followed-the-services-links.md)
- [Three faults of the servers after a restore](three-faults-after-a-restore.md)
- [After a restore, books of two histories were compared by their numbers](books-of-two-histories-were-compared-by-number.md)
- [A restore was answered before it was told, or was never told](a-restore-was-answered-before-it-was-told.md)
- [After old copies were put back, the earlier book stood during the alarm](a-book-that-came-back-stood-during-the-alarm.md)

## Months and deposits

- [A month dropped its old runs](a-month-dropped-its-old-runs.md)
- [Leaving a fund hid the deposit](leaving-a-fund-hid-the-deposit.md)

## Servers

### Cutoffs

- [A rescheduling that was signed late back-dated a run](a-late-rescheduling-back-dated-a-run.md)
- [A request to close a run was confirmed although the run had closed in another mode](a-late-close-was-confirmed.md)
- [A cutoff was skipped after cutoffs were amended away and back](a-cutoff-was-skipped-after-amendments.md)
- [A release with newer time zones forked the state, and nothing noticed](time-zones-fork-the-state.md)
- [Books got into the wrong run while a close was late](books-in-the-wrong-run.md)
- [A rescheduled run used an older book than the one that was saved by its cutoff](a-rescheduled-run-ignored-a-saved-book.md)

### Seeds and refreshes

- [A request for a refresh was confirmed and dropped](an-overtaken-refresh-was-confirmed.md)
- [A server that missed a refresh completes the old seeds](a-server-that-missed-a-refresh.md) (open)
- [A book that is saved during a refresh keeps its seeds](books-saved-during-a-refresh.md) (partly open)
- [Servers said that old seeds were erased while they held them](erased-too-soon.md)
- [A failed read left old seeds on the disk](a-failed-read-left-seeds-behind.md)
- [A power cut could lose a file of seeds that was being replaced](seeds-erased-before-their-replacement.md)
- [A repeated write of a run's seeds was called durable before its name was synced](a-repeated-write-of-seeds-did-not-sync.md)
- [Seeds that a server was erasing were called damaged](erased-seeds-were-called-damaged.md)
- [One file that could not be erased kept a server from erasing the others](one-file-stopped-all-erasure.md)
- [After a restore from a backup, a book's seeds could outlive every refresh](restored-seeds-outlived-a-refresh.md)
- [A stopped server's backup wrote to its disk, and could lack a key or erase roots](a-stopped-servers-backup.md) (partly open)
- [A lost book stopped every refresh, even after it was replaced](a-lost-book-stopped-every-refresh.md)

### The log

- [Two liars take over the log](two-liars-take-over-the-log.md)
- [A server says that it serves while its votes do not get out](serving-without-voting.md)
- [Honest servers are muted and named as liars when an operator is replaced](honest-peers-muted-across-epochs.md)
- [One failed listing of the journal of votes stalls a log of five](unlisted-journal-stalls-the-log.md)
- [The journal of votes is dropped before the proof that it may be](journal-dropped-before-its-proof.md)
- [Liars can outrun the download of a large snapshot](liars-outrun-a-snapshot.md)
- [Snapshots piled up in memory before a slow disk](snapshots-pile-up.md)
- [A server that is far behind may find no snapshot, and fill its disk meanwhile](no-snapshot-that-three-list.md)
- [Stalling leaders make saves slow](stalling-leaders-slow-saves.md)
- [The library's resolver spun once a view had timed out](the-resolver-spun.md)
- [A sending times out when all disks suddenly become slow](suddenly-slow-disks-fail-a-sending.md)
- [Two censors can keep the log's timeouts too short for honest leaders](censors-keep-timeouts-short.md)
- [A server that fetched a snapshot could stall, or keep blocks that it did not need](collecting-blocks-after-a-snapshot.md)
- [A voter that was far behind kept every block](a-voter-kept-every-block.md)
- [The log's timeouts grew while it was votes that were missing](timeouts-grew-while-votes-were-missing.md)

### Disks and recovery

- [A book that does not fit in memory keeps a server down](a-large-book-is-copied-whole.md)
- [A server that had moved could not start on a new disk](a-moved-server-could-not-recover.md)
- [`server recover` left a new disk to root](recover-left-the-disk-to-root.md)
- [`server recover` failed if only root could reach the program](recover-could-not-reach-its-program.md)
- [A runner's thread that panicked was gone for good](a-runners-thread-is-gone-for-good.md)
- [One flipped bit stopped a server at every start](damage-stops-a-server-at-every-start.md)
- [Three faults at once can lose a book](more-than-two-faults.md) (open)
- [Servers said `serving` without all their books and seeds](serving-too-soon.md)
- [A server said `serving` without what it had attested to](serving-without-what-it-attested-to.md)
- [`recover --vote-at-once` was used up without effect](a-waiver-was-used-up.md)
- [A server downloaded large books for ever](large-books-are-copied-for-ever.md)
- [One flipped bit brought an old value of the log's store back](a-wrong-sequence-number.md)
- [A store that had lost its journal forgot later writes](a-lost-journal.md)
- [The log's store did not notice that an older journal was lost](a-lost-older-journal.md)
- [One bad sector stopped a server at every start](a-bad-sector.md)
- [A disk that failed now and then passed for a bad sector](a-flaky-disk-passed-for-a-bad-sector.md)
- [A failed read passed for damage, or for a counter that was never stored](a-failed-read-is-misread.md)
- [A read that failed for a moment erased a published result](a-failed-read-erased-a-result.md)
- [A bad sector in a checkpoint kept its server out of the run](a-bad-sector-in-a-checkpoint.md)
- [A run's file that could not be opened was never fetched again](a-file-that-cannot-be-opened.md)
- [A crash between two steps could lose a run's file later, or stop a server at every start](crashes-between-two-steps.md)
- [A large store of books halted its writes for good](a-large-store-halts-for-good.md)
- [A torn write made a server drop all its books](torn-write-drops-the-store.md)
- [A power cut after a flush lost every book](power-cut-after-a-flush.md)
- [Two stuck disks held up a run, and the status named neither](stuck-disks-were-named-by-nobody.md)
- [A server exited with 101 when its log file had failed too](a-failed-log-file-changed-the-exit-code.md)

### Charters and operators

- [An old copy of the charter undid later amendments](an-old-copy-undid-an-amendment.md)
- [`charter amend` enacted nothing from a copy with corrected addresses](corrected-addresses-were-not-enacted.md)
- [Servers could not restart once their program had been replaced](no-restart-after-the-program-was-replaced.md)
- [An interrupted demo left a folder that the next refused](interrupted-demo-blocks-its-folder.md)
- [An amended expiry skipped standing books](amended-expiry-skips-standing-books.md)
- [`charter update` failed while the servers restarted](charter-update-during-a-restart.md)
- [An operator signed and submitted a proposal before seeing it](operators-signed-unseen.md)
- [One server could use a refused abandonment on a later run](refused-request-used-later.md)
- [A third lost key cannot be replaced within a year](a-third-operator-waits-a-year.md) (open)
- [A firm receives more than its own setoffs](firms-are-told-who-is-a-member.md)
- [A proposal that was made during a restart had lapsed at once](a-proposal-had-lapsed-at-once.md)
- [A proposal that had lapsed was signed if the servers were slow](a-lapsed-proposal-was-signed-among-slow-servers.md)
- [A short list of amendments was taken for the whole](a-short-list-of-amendments.md)
- [Three things that operators were not told](three-things-operators-were-not-told.md)
- [An amendment undoes an address that was corrected only in a copy](an-amendment-undoes-a-corrected-address.md)
- [Two of the operators' commands said something false on too few servers' word](operators-were-told-on-too-few-words.md)
- [A power cut could empty a charter that had just been updated](an-updated-charter-was-not-synced.md)
- [A new operator's signature was called false](a-newcomers-signature-was-called-false.md)
- [`charter update` replaced a symbolic link](charter-update-replaced-a-link.md)

### Quotas and padding

- [Servers see a larger book's rough numbers of invoices and partners](shape-shows-the-size-of-a-book.md) (partly open)
- [A cut quota ended small books for their padding](padding-ended-small-books.md)
- [A book that a cut in its quota had ended was called expired](an-ended-book-was-called-expired.md)
- [Padding hid a thin economy from the solver](padding-hid-a-thin-economy.md)
- [A rehearsal could not repeat a run on firms' own books](rehearsals-did-not-pad.md)
- [The default padding took some full-size nights over eight hours](padded-nights-over-eight-hours.md)
- [Books could overfill a run for good, and shut out honest ones](books-that-do-not-fit.md)
- [Reserved quotas refused honest firms while the run had room](default-quotas-refused-honest-firms.md) (partly open)
- [A long expiry hung all seven servers](long-expiry-hangs-the-servers.md)
- [A new quota refused a book that was under way as signed by a wrong key](a-new-quota-refused-a-book.md)

### Connections

- [A short call that timed out cut off a long upload](a-short-call-cut-a-long-upload.md)
- [Saves through one shared client blocked each other after a fault](saves-blocked-a-shared-connection.md)
- [Large books timed out behind each other on one client](large-books-timed-out-behind-each-other.md)
- [Small books time out behind each other on one client](small-books-time-out-behind-each-other.md)
- [A client's timeouts grow with the large books that are waiting](timeouts-grow-with-waiting-books.md)
- [Connections that had said nothing reached the workers](silent-connections-reached-the-workers.md)
- [Silent calls to the run port took eight times the stated memory](silent-calls-took-gigabytes.md)
- [One flood through an operator's web server held up all firms that use a browser](flood-through-the-proxy.md)
- [A server never reconnects after an outage](no-redial-after-an-outage.md)
- [A flood pushes out a call from its own address](a-busy-flood-pushes-out-a-larger-call.md) (open)

### Runs

- [Liars add more than a quarter to the first night of a size](a-first-night-has-no-pace.md) (open)
- [A stand-by's long fetch helps two liars](a-long-fetch-helps-liars.md) (partly open)
- [Healthy committees fell silent on slow emulated links](silence-on-slow-links.md)
- [An upgrade from f74d5809 that spans a run can part the states](an-upgrade-across-a-run.md) (open)
- [A small night under constant faults missed the check's limit](a-night-under-faults-misses-its-limit.md) (open)
- [One liar turned a minute's outage into an hour's standstill](hoarded-timeout.md)
- [One fault of an honest server gave known liars their twenty committees again](known-liars-got-their-committees-back.md)
- [A healthy committee was judged by a night with another schedule](judged-by-another-schedule.md)
- [A new operator inherited the suspicions against the one that it replaced](newcomer-inherited-the-blame.md)
- [A clock that is set back stops repairs](clock-set-back-stops-repairs.md)
- [Two liars can open a result before it is published](liars-open-a-result-early.md) (open)
- [Some nights take over 40 minutes](nights-over-forty-minutes.md) (open)
- [A failed check could be reported as an honest server's own fault](a-failed-check-became-a-local-fault.md)
- [A Python loop over `watch` was told of one setoff twice](a-python-loop-was-told-twice.md) (in part)

## Firms

### Stolen keys and notices

- [A thief's book can hide another computer's stricter choices from an old folder](a-thief-hides-stricter-choices.md)
- [Two liars and a former operator could forge a notice](former-operator-forged-a-notice.md) (partly open)
- [The giver of a notice could change a number's letters](notice-binds-a-number-weakly.md) (partly open)
- [A statement that is first fetched after a refresh has no notice](no-notice-after-a-refresh.md) (open)
- [A thief of the key could lock a firm out, or falsify its statement](thief-locked-a-firm-out.md) (partly open)
- [A thief could have every later invoice held back, for good](a-thief-had-every-invoice-asked-about.md)
- [A thief's pay day outlasts the stolen key](a-thiefs-pay-day-outlasts-the-key.md)
- [One statement that could not be attested cost all earlier ones their notices](one-statement-blocked-older-notices.md)
- [A charter from before an amendment misdated a notice](an-old-charter-misdated-a-notice.md)
- [After a key was replaced, each sending from the old folder took minutes](sendings-took-minutes-after-a-new-key.md)
- [Outside a firm's folder, a charter of any age was trusted](old-charter-outside-a-firms-folder.md)

### What servers learn

- [The length of a backup told of a book's numbers](backup-length.md)
- [A server could tell an edit from another sending](a-server-could-tell-an-edit.md)
- [One server saw whether a firm's invoices had changed between two sendings](servers-saw-whether-a-list-had-changed.md) (partly open)
- [Two firms that should look alike sent different numbers of bytes](twins-sent-different-amounts.md) (no leak)

### The page

- [The page undid a withdrawal, or a choice that was made elsewhere](the-page-sent-what-it-had-shown.md)
- [The page called a withdrawal saved that had matched nothing](a-withdrawal-that-did-nothing.md)
- [The standalone page could not be built](the-page-did-not-build.md)
- [The page sent a file that had been deleted](the-page-kept-deleted-files.md)
- [Another local page could guess the password, or put back single files](another-local-page.md)

### `watch` and Python

- [`watch` sent a withdrawn invoice again](watch-sent-a-withdrawn-invoice-again.md)
- [A sending or a takeover raced `watch`](a-sending-raced-watch.md)
- [A confirmation covered what only `watch` had named](a-confirmation-covered-what-watch-named.md)
- [`watch` took a payment for a booked setoff](watch-guessed-what-was-booked.md)
- [`watch` failed if the fifth server was slow](watch-failed-on-a-slow-server.md)
- [A slow command for telling stopped `watch`, and its pauses told of setoffs](notify-command-stopped-watch.md) (partly open)
- [`watch` lost a setoff in Python, or a warning when it was killed](watch-lost-events.md)
- [Python's `watch` said "saved" of files that it had not sent](an-old-saving-was-told-again.md)
- [Python's `watch` lost what an unread saving had left out](python-lost-what-watch-left-out.md)
- [`watch` took a file that had not changed for news](watch-took-an-old-file-for-news.md)
- [`watch` still took old files for news, and missed new ones](watch-still-took-old-files-for-news.md)
- [A bill that was already paid when `watch` first read it came back](a-row-that-was-paid-when-first-read.md)
- [Another path to the same folder made its old files new](another-path-made-old-files-new.md)
- [`watch` forgot what it had read](watch-forgot-what-it-had-read.md)
- [A sending that met `watch` was forgotten](a-sending-that-met-watch-was-forgotten.md)
- [A file that was away is news, whatever happened meanwhile](a-file-that-was-away-is-news.md)
- [An earlier export makes good a sending that failed](an-earlier-export-makes-good-a-sending.md)
- [`watch` revives an expired list](watch-revives-an-expired-list.md)
- [`watch` still revived expired invoices in two cases](watch-still-revived-expired-invoices.md)
- [After a failed or killed sending, `watch` can still revive expired invoices](a-failed-sending-lets-watch-revive-invoices.md)
- [The Python module needed five servers for a statement](python-needed-five-servers-for-a-statement.md)

### Credit notes and corrections

- [A credit note with an unknown party was passed over](credit-note-with-an-unknown-party.md)
- [A credit note with a tax number, or a name that two firms have, was passed over](credit-note-with-another-number.md)
- [A credit note under another VAT id was passed over](a-credit-note-under-another-vat-id.md)
- [A credit note with a mistyped number was believed](a-credit-note-with-a-mistyped-number.md) (fixed, unless it is another invoice's)
- [An answer covered a credit note that was reopened](an-answer-covered-a-reopened-credit-note.md)
- [A correction with a mistyped number leaves its invoice offered](a-correction-with-a-mistyped-number.md)
- [One credit note fills the backup's room for credited numbers](one-credit-note-fills-the-backup.md)
- [A corrected or credited e-invoice was set off twice](corrected-einvoice-set-off-twice.md)
- [A newer book's credit notes and padding were dropped](a-newer-book-dropped-credit-notes.md)
- [A credit note was passed over or forgotten](credit-note-passed-over.md)
- [A credit note was judged harmless once, by a folder that was behind](a-credit-note-was-judged-once.md)
- [A credit note that names no invoice lapsed after one run](a-credit-note-without-a-number-lapsed.md)
- [A credited or corrected e-invoice came back](a-credited-einvoice-came-back.md)
- [A confirmation covered a credit note that came after the question](a-confirmation-covered-a-later-credit-note.md)
- [An answer covered a credit note that another computer saw later](an-answer-covered-another-computers-credit-note.md)

### Reading files

- [An e-invoice's amount due was never checked](an-amount-due-was-never-checked.md)
- [Runs paid what others collect](runs-paid-what-others-collect.md)
- [An answer about "Paid: 0.00" held for "Paid: 1000.00"](an-answer-held-for-any-figure.md)
- [A ninth instalment was dropped](a-ninth-instalment-was-dropped.md)
- [In GnuCash, a loose payment passed for a setoff](a-loose-payment-passed-for-a-setoff.md)
- [Tryton's own proposal paid nothing](trytons-own-proposal-paid-nothing.md)
- [Unknown words in tables passed as debts](unknown-words-in-tables-passed-as-debts.md)
- [An inbox and a fund's file took memory without a limit](an-inbox-was-held-in-memory.md)
- [Two equal instalments were counted once](equal-instalments-counted-once.md)
- [An answer about negative amounts turned the signs of other layouts](an-answer-about-signs-spread.md)
- [A title's own words were not understood](a-titles-own-words-are-not-understood.md) (partly open)
- [A supplier wrote whole lines into a message](a-supplier-writes-lines-into-a-message.md)
- [Files were imported wrongly without a word](files-are-imported-wrongly-without-a-word.md)
- [A small file hung the importer, or took all memory](a-small-file-hangs-the-importer.md)
- [A PDF was read otherwise than a viewer shows it](a-pdf-is-read-otherwise-than-it-is-shown.md)
- [Empty blocks in a PDF hung the importer](empty-blocks-hang-the-importer.md)
- [A long list of contacts took minutes](a-long-list-of-contacts-takes-minutes.md)
- [A supplier's file rewrote the contacts](a-suppliers-file-rewrites-the-contacts.md)
- [Columns that were chosen for another file captured the Python module's](chosen-columns-captured-our-format.md)
- [A credit that only an unknown column marks is read as a debt](an-unmarked-credit-is-a-debt.md) (open)
- [Columns that were chosen for one file took over another](chosen-columns-captured-other-files.md)
- [A row that says "paid" left its invoice in the book](a-paid-row-left-its-invoice-in.md)
- [A paid row was passed over if its contact was not known](a-paid-row-of-an-unknown-contact.md)
- [A paid row was passed over if it gave another id of the same firm](a-paid-row-under-another-id.md)
- [A row under another id can still be taken for another firm's](a-row-under-another-id-is-another-firms.md)
- [A payment or a credit without a minus sign left its invoice in the book](a-payment-without-a-sign.md)
- [A choice of columns was passed over without a word](a-choice-of-columns-was-passed-over.md)
- [Rows that a workbook's filter hides were sent](hidden-rows-were-sent.md)
- [A hidden row in a hidden sheet refused a workbook](a-hidden-sheet-refused-a-workbook.md)

### Debts that are billed anew or merged

- [A debt came back under a third number](a-debt-came-back-under-a-third-number.md)
- [A debt that was billed anew under another number was set off again](debt-billed-anew.md) (partly open)
- [Once a number had had another date, the old invoice was offered in full again](a-reused-number-forgot-its-setoffs.md)
- [An amount that once went ahead covered a later merger](an-old-answer-covered-a-later-merger.md)
- [An export from before a booking brought back a debt that was billed anew](an-old-export-billed-a-debt-anew.md) (partly open)
- [An unchanged e-invoice was held back again and again](einvoices-held-back-for-ever.md)
- [A number that came back with another date lost the old setoff](a-number-with-another-date.md)
- [Repeating a failed sending confirmed what nobody had been shown](a-repeated-sending-confirmed-a-new-debt.md)
- [Confirming an amount confirmed a debt that was merged into it](a-confirmed-amount-hid-a-merged-debt.md)
- [Confirming a list that was never sent confirms a merged debt](an-unsent-list-hid-a-merged-debt.md)
- [A killed sending had all later new invoices held back](a-killed-sending-held-new-invoices-back.md)
- [A confirmed amount covers a debt that is merged into it at the cutoff](a-confirmation-outlived-the-cutoff.md)
- [The question whether a debt is new hides a doubt about its amount](a-new-debt-hid-an-unbooked-amount.md)
- [A booked setoff hid a debt that was merged into its invoice](a-booking-hid-a-merged-debt.md)
- [A payment hides a debt that is merged into its invoice](a-payment-hides-a-merged-debt.md) (fixed, but for an equal payment during a run)
- [A number that got another date during its run took over that setoff unasked](a-number-was-redated-during-its-run.md)
- [An invoice was held back without a word](held-back-without-a-word.md)
- [New invoices waited for setoffs that could not come](new-invoices-waited-for-nothing.md)
- [What is paid can be set off, if both firms misstate it](two-wrong-answers-settle-twice.md) (open)

### Pay days, withdrawals and expiry

- [A firm was told that its book had expired, and it was then set off](an-expired-book-came-back.md)
- [A pay day was lost when the date of issue changed](a-changed-date-cost-a-pay-day.md)
- [A missed pay day hid the due date](a-missed-pay-day-hid-the-due-date.md)
- [A bad file cost an invoice its pay day](a-bad-file-costs-a-pay-day.md) (partly open)
- [An edit hit both sides, or was undone by `watch`](an-edit-hit-too-much-or-was-undone.md)
- [A withdrawn bill came back without its pay day](withdraw-forgot-a-pay-day.md)
- [`recover` dropped an unsaved withdrawal without a word](recover-dropped-an-edit-silently.md)
- [A pay day that was moved went back, between two computers](a-moved-pay-day-went-back.md)
- [A whole sending forgets withdrawals that are known only by their firm](a-whole-sending-forgets-withdrawals.md) (partly open)
- [Old withdrawals fill the backup, and keep new invoices from `watch`](old-withdrawals-fill-the-backup.md)
- [An edit revives an expired list](an-edit-revives-an-expired-list.md)
- [An edit revived a book that a cut in its quota had ended](an-edit-revived-an-ended-book.md)
- [A raised expiry and an abandonment revived a book](a-raised-expiry-revived-a-book.md)
- [Replacing a newer book dropped an unsaved pay day](a-newer-book-dropped-an-unsaved-pay-day.md)

### Sendings, statements and folders

- [A new folder knows nothing of an erased setoff whose invoice had gone](a-new-folder-knows-no-erased-setoff.md) (in part)
- [A choice on a second computer dropped the first one's other choices](a-second-computer-dropped-choices.md)
- [`verify` passed a book with an altered signature](verify-passed-an-altered-signature.md)
- [A takeover dropped an older format's pay days, a doubt and stricter choices](a-takeover-dropped-three-things.md)
- [A part of a backup that cannot be read passes for empty](an-unreadable-backup-passes-for-empty.md)
- [A stale folder silently undid a saved book](stale-folder-undid-a-saved-book.md)
- [The receipts of a late book hid the book that replaced it](receipts-of-a-replaced-late-book.md)
- [A refused `--booked-through` stayed on the list](a-refused-run-stayed-on-the-list.md)
- [With a gap in its statements, a firm booked a setoff twice or never](gap-in-the-statements.md)
- [One server set the cutoff that firms were shown](one-server-set-the-cutoff.md)
- [Beyond 64 invoices of a pair, the longest overdue was not set off first](order-beyond-64-invoices.md)
- [A lying server could make a firm read 512 MiB for any answer](liar-sent-long-answers.md)
- [Altered and damaged files in a firm's folder](altered-files-in-a-firms-folder.md)
- [A sending that reached no server was forgotten](a-failed-sending-was-forgotten.md)
- [A sending that was interrupted was forgotten](an-interrupted-sending-was-forgotten.md)
- [An interrupted `send --add` is forgotten after another](an-interrupted-addition-is-forgotten.md)
- [An addition did not list what it withdrew](an-addition-did-not-list-what-it-dropped.md)
- [A killed sending passed for another computer's book](a-killed-sending-hid-a-newer-book.md)
- [Five things that operators, managers and firms were shown were not so](five-untrue-displays.md) (partly open)
- [In an outage, a closed run was not shown](a-closed-run-was-not-shown.md)
- [A firm was not told that its book had expired, its run was abandoned or it was suspended](firm-not-told-its-standing.md)
- [On Windows a firm's folder is neither synced nor restricted](files-on-windows.md) (open)
- [A whole export dropped an invoice that another computer had added](a-whole-export-is-only-warned-of.md)
- [A new member was called an outsider](an-old-list-of-members.md)

## Clearing

- [One receivable slot cut each flow to a bit, and the run was certified](one-slot-cuts-the-flow.md)
- [Dense bands of colluders take nearly all of a night's clearing](dense-bands.md)
- [A comb beside groups of giants takes much of a later night's clearing](a-comb-beside-giants.md)
- [Long circles and giant circles are missed](long-and-giant-circles.md) (partly open)
- [The search for prices loosened the auditor's bound](the-search-loosened-the-bound.md) (partly open)
- [A long circle was never certified](long-circles-were-never-certified.md) (open)
- [Pivots on whole accounts could clear less than pair netting](pivots-broke-the-floor.md)
- [A night that lost much counts as settled](settled-but-short.md)
- [A rehearsal was called settled without a bound](settled-without-a-bound.md)
- [Ordinary economies miss the stated figures](ordinary-economies-fall-short.md) (partly open)
- [Colluders read the typical debt from their own setoffs](setoffs-show-the-scale.md) (open)
- [A firm's own setoffs show it something of debts between others](setoffs-show-debts-between-others.md) (open)

## Tests

- [A killed server's log was written late](a-killed-servers-log-was-written-late.md)
- [Two fault tests timed out beside thirty other cooperatives](fault-tests-shared-the-machine.md)
- [Two faults of the simulator's tests failed a third of all draws](simulator-tests-failed-by-the-draw.md)
- [Two tests raced for a port, and two had been weakened](tests-raced-for-a-port.md)
- [Three tests of the long campaign had three faulty servers](liars-tests-had-three-faults.md)
- [A test counted its neighbour's memory](a-test-counted-its-neighbours-memory.md)

## Found at `aeb6ae80` or since

- [A bad file made `watch` forget a payment](a-bad-file-makes-watch-forget-a-payment.md)
- [The page took bad notices and lists for files of invoices](a-bad-notice-is-taken-for-invoices.md)
- [A ledger's balance under the number of a former e-invoice was dropped](a-balance-under-an-einvoices-number-was-dropped.md)
- [Padding that made a request too long blocked a withdrawal](a-book-too-long-to-send.md)
- [A browser test now and then waited for ever for a button](a-browser-test-pressed-a-hidden-button.md)
- [Tryton's connector took a cancelled run for booked, if a later one was](a-cancelled-earlier-run-passed-for-booked.md)
- [A run whose move was cancelled in Tryton still counted as booked](a-cancelled-move-counted-as-booked.md)
- [A clock that was ahead prolonged the trust in a charter](a-clock-ahead-prolonged-a-charter.md)
- [A clock that was ahead voided pay days and due dates](a-clock-that-was-ahead.md)
- [A column that showed a row as paid was ignored](a-column-that-shows-a-row-as-paid-is-ignored.md)
- [A comparison on the page went stale](a-comparison-goes-stale.md)
- [A comparison was silent on a bill that had dropped out](a-comparison-hides-what-has-dropped-out.md)
- [After a killed connector, the next booked into a GnuCash file that was open](a-connector-booked-into-an-open-file.md)
- [A copy of an export, or an earlier one beside a newer, kept a paid bill on offer](a-copy-renewed-an-export.md)
- [Correcting a contact's id lifted its marks](a-corrected-id-lifts-marks.md)
- [A correction that named nothing left its invoice on offer](a-correction-that-named-nothing.md)
- [The remedy for a correction offered nothing](a-corrections-remedy-offers-nothing.md)
- [A test counted the servers' files while they were still copying](a-count-of-files-was-taken-too-early.md)
- [One crash cost twenty committees if it brought in a farther server](a-crash-brings-in-a-far-server.md)
- [A credit was taken off twice after its remedy](a-credit-is-taken-off-twice.md)
- [A credit note counted twice beside an export](a-credit-note-counted-twice.md)
- [One credit note filled the book](a-credit-note-fills-the-book.md)
- [A credit note for two invoices showed a false refund](a-credit-note-for-two-invoices.md)
- [A credit note counted only against a sale with the number that it names](a-credit-note-went-to-the-other-side.md)
- [A correction that was credited at once forgot the setoff](a-credited-correction-forgot-the-setoff.md)
- [A selection waited half a minute for a dead member](a-dead-member-was-waited-for.md)
- [A bank statement's question ended with its file](a-doubt-ended-with-its-file.md)
- [After a refused sending, the next drop removed the other files](a-drop-after-a-refusal-removes-the-other-files.md)
- [An e-invoice whose due date is only in its terms never dropped out](a-due-date-in-words.md)
- [One file overwrote the due date that another had given](a-due-date-is-overwritten.md)
- [A failed withdrawal looked like a saved one on the page](a-failed-withdrawal-looks-saved-on-the-page.md)
- [A failure of the sweeps spread](a-failure-of-the-sweeps-spread.md)
- [A thief's false escrow hid statements from the firm's new key](a-false-escrow-hid-statements.md)
- [Without a fault, a far server was chosen and committees were replaced](a-far-server-is-chosen-and-replaced.md)
- [A server over a second away never fetched a skipped view](a-far-server-never-fetched-a-skipped-view.md)
- [A firm that sent behind waiting runs left them, despite its receipts](a-firm-left-the-waiting-runs.md)
- [One flipped bit in the stored charter disabled a server](a-flipped-bit-in-the-stored-charter.md)
- [In Firefox, a frozen server blocked all at its address](a-frozen-server-blocks-firefox.md)
- [A book that outgrew its share forgot its withdrawals](a-growing-book-forgets-withdrawals.md)
- [A bill that was held back could not be withdrawn on the page](a-held-back-bill-cannot-be-withdrawn-on-the-page.md)
- [A hidden empty row got a workbook refused](a-hidden-empty-row-gets-a-workbook-refused.md)
- [A large book held up smaller ones](a-large-book-held-up-smaller-ones.md)
- [A liar had honest servers call private addresses](a-liar-chooses-what-servers-call.md)
- [A long chain of colluders costs honest firms a part of their setoffs](a-long-chain-costs-honest-firms.md)
- [A long circle of honest firms clears nothing](a-long-circle-clears-nothing.md)
- [A long queue was applied twice](a-long-queue-is-applied-twice.md)
- [A longer retention alarmed the manager](a-longer-retention-alarms-the-manager.md)
- [An operator's look-up of a firm could be replayed](a-lookup-could-be-replayed.md)
- [After a book was lost, one server that was down stranded every other that restarted](a-lost-book-stranded-restarted-servers.md)
- [A missing page of a bank statement was not noticed](a-missing-page-of-a-bank-statement-is-not-noticed.md)
- [In Firefox, a moved page had no firm](a-moved-page-has-no-firm.md)
- [An operator's name rewrote what `charter show` said](a-name-rewrote-charter-show.md)
- [A Tryton partner with a national kind of VAT id never matched, and nobody was told](a-national-vat-id-never-matched.md)
- [A new key forgot what was paid](a-new-key-forgets-payments.md)
- [After a new key, one reason hid another](a-new-key-hid-questions.md)
- [A new key waited for what a thief had spent](a-new-key-paid-for-the-thief.md)
- [A number by chance, or a remainder, hid the bill that was paid](a-number-by-chance-hides-the-paid-bill.md)
- [A page that stayed open kept state of its own](a-page-that-stayed-open.md)
- [A copy of an e-invoice that was marked as paid left it on offer](a-paid-copy-of-an-e-invoice-was-ignored.md)
- [A paid e-invoice returned a week after its pay day](a-paid-einvoice-returned-after-its-pay-day.md)
- [A refund was still shown after it had been paid](a-paid-refund-stayed.md)
- [A paused server blamed its healthy worker](a-paused-server-blames-its-worker.md)
- [A worker that kept pausing was never left out](a-pausing-worker-is-never-left-out.md)
- [A pay day after the upgrade forgot an e-invoice's setoffs](a-pay-day-after-the-upgrade-forgets-setoffs.md)
- [A pay day hid that its bill was paid](a-pay-day-hides-a-payment.md)
- [A payment that came before its e-invoice's file was forgotten](a-payment-before-its-file-was-forgotten.md)
- [A GnuCash payment that was entered in a register was missed](a-payment-in-a-register-was-missed.md)
- [A payment that matched nothing was passed over](a-payment-that-matches-nothing-is-passed-over.md)
- [A payment under another form of a name was missed, or went to a namesake](a-payment-under-another-form-of-a-name-is-missed.md)
- [A payment's number or reference was missed](a-payments-number-or-reference-is-missed.md)
- [A queued undo had a fresh export refused](a-queued-undo-refuses-a-fresh-export.md)
- [Padding over a cut quota blocked withdrawals, and one mark cost half a book](a-quota-cost-more-than-it-must.md)
- [A ranking by the book said that nothing is open with non-members](a-ranking-by-the-book-denies-the-non-members.md)
- [A refresh that was asked for during another was confirmed, and never came](a-refresh-during-a-refresh-never-came.md)
- [The restarts after a refresh could take all seven out at once](a-refresh-took-all-seven-out.md)
- [A refund could not be marked as paid on the page](a-refund-cannot-be-marked-on-the-page.md)
- [A refused export erased the ledger's ids](a-refused-export-erased-the-ledgers-ids.md)
- [A sending that was over the quota blocked all later ones](a-refused-sending-blocks-the-queue.md)
- [A refused sending showed servers that a firm had a setoff](a-refused-sending-showed-a-setoff.md)
- [A reissued e-invoice was set off in full after a month](a-reissue-is-set-off-in-full-after-a-month.md)
- [A reissue that was paid showed a refund that nobody owed](a-reissue-shows-a-false-refund.md)
- [A page that was opened during an outage knew of no run](a-reload-forgets-a-closed-run.md)
- [A reload hid that a sending was refused](a-reload-hides-a-refused-sending.md)
- [A reload showed an unsaved withdrawal as saved](a-reload-shows-an-unsaved-withdrawal-as-saved.md)
- [A reopened page left a withdrawal unsent, and an idle one used up books](a-reopened-page-leaves-a-withdrawal-unsent.md)
- [A repeated `withdraw --undo --all` lifted every withdrawal](a-repeated-undo-lifts-withdrawals.md)
- [A reposted invoice denied its run](a-reposted-invoice-denies-its-run.md)
- [After `--booked-through`, a restored ledger never got its missing runs](a-restored-ledger-missed-its-runs.md)
- [A payment run passed over a bill with an overdue instalment](an-overdue-instalment-was-passed-over.md)
- [A connector recorded a cancelled answer again](a-cancelled-answer-came-back.md)
- [A hand entry in GnuCash passed for the connector's record](a-hand-entry-passed-for-a-record.md)
- [A paid opening balance showed a refund](a-paid-opening-balance-showed-a-refund.md)
- [Tryton could not book a setoff on an account without parties](tryton-accounts-without-parties.md)
- [A list could not take back its direct debit, and an upgrade missed one](a-direct-debit-never-cleared.md)
- [A returned transfer counted as a payment](a-returned-transfer-counts-as-a-payment.md)
- [The page weighed a payment without a setoff that came after the drop](a-review-misses-a-later-setoff.md)
- [A connector booked a run again that was booked by hand or by import](a-run-booked-by-hand-was-booked-again.md)
- [A run that did not fit in memory killed its servers again and again](a-run-that-does-not-fit-kept-killing.md)
- [Crashes were taken for a lack of memory, and nights stood still](crashes-were-taken-for-lack-of-memory.md)
- [A second GnuCash account named Gridlock had the old runs booked again](a-second-account-hid-the-booked-runs.md)
- [A name's second address was never tried](a-second-address-is-never-tried.md)
- [Tryton refused a second company's statement as a repeat](a-second-companys-statement-was-refused.md)
- [A setoff was booked on another customer's invoice](a-setoff-on-another-customers-invoice.md)
- [GnuCash booked a setoff as 0.00](a-setoff-was-booked-as-nothing.md)
- [GnuCash booked a paid bill's setoff to the chart's first payable account](a-setoff-went-to-the-first-account.md)
- [A slow drop erased the verdict on a later one](a-slow-drop-erases-a-later-verdict.md)
- [A server with a slow disk said that fewer than five were voting](a-slow-server-blamed-the-others.md)
- [A small credit held back a large bill](a-small-credit-holds-back-a-large-bill.md)
- [A small night with a few giant invoices falls short](a-small-night-with-a-few-giants.md)
- [No bill could be withdrawn from a book that a cut quota had spared](a-spared-book-takes-no-withdrawal.md)
- [A stray correction closed its account again after an undo](a-stray-correction-closes-again.md)
- [A firm on a thin line could save no withdrawal](a-thin-line-saved-no-withdrawal.md)
- [A withdrawal of an unsent bill went to a sale with its number](a-withdrawal-goes-to-the-wrong-side.md)
- [A withdrawal missed an invoice that came later](a-withdrawal-missed-its-invoice.md)
- [A withdrawal on the page was for one side only](a-withdrawal-on-the-page-is-for-one-side.md)
- [A withdrawal was silent about a setoff](a-withdrawal-was-silent-about-a-setoff.md)
- [A workbook's merged, struck and flat rows were sent as open](a-workbooks-merged-and-struck-cells-are-misread.md)
- [A written bank statement cut the ledger's id](a-written-statement-cuts-the-ledgers-id.md)
- [A clock that was behind made a copy of the charter too old](a-wrong-clock-aged-a-charter.md)
- [Two added payments with one number counted as one](added-payments-replaced-each-other.md)
- [After a new key the page showed an empty book, while the old one was set off](after-a-new-key-the-page-shows-an-empty-book.md)
- [After a renewed charter, a tab sent another tab's files](after-a-renewed-charter-a-tab-sends-other-files.md)
- [A sending without the bills forgot what was paid on them](an-absent-side-forgets-payments.md)
- [An added payment without a number replaced an earlier one](an-added-payment-replaced-another.md)
- [The doubt of an added bank statement ended too soon, or not at all](an-added-statements-doubt-ended-wrongly.md)
- [An advance that went to a new bill held back the older ones](an-advance-held-back-older-bills.md)
- [An amendment locked out older programs, and they said "try again later"](an-amendment-that-firms-cannot-read.md)
- [What a refused export showed as paid did not hold](an-earlier-export-undoes-a-refused-one.md)
- [An e-invoice that a later one named stayed on offer](an-einvoice-that-a-later-one-names-stays-on-offer.md)
- [An export of sales ended what a supplier owed on a credited bill](an-export-of-the-other-side-ended-a-deficit.md)
- [An export's later due date hid that of the e-invoice](an-exports-later-due-date-won.md)
- [An idle old folder took back later changes](an-idle-old-folder-takes-back-changes.md)
- [An instalment was set off on the day before it was due](an-instalment-was-set-off-when-due.md)
- [An IPv6 number without brackets was taken for a name](an-ipv6-number-was-taken-for-a-name.md)
- [An old copy of the charter did not start a newcomer's server](an-old-charter-started-no-newcomer.md)
- [A payment of another bill held back a fresh remainder](an-old-payment-held-back-a-remainder.md)
- [An old program on another computer undid withdrawals](an-old-program-undid-withdrawals.md)
- [An undo that the last release had queued dropped the export behind it](an-old-undo-dropped-the-export-behind-it.md)
- [An old undo reopened a bill that was paid later](an-old-undo-reopens-a-bill-paid-later.md)
- [An older copy of an invoice spoke for a newer one](an-older-export-speaks-for-a-newer-one.md)
- [An overdue bill returned a day late](an-overdue-bill-returns-a-day-late.md)
- [An overtaken bank statement held back all bills](an-overtaken-addition-held-back-all-bills.md)
- [An overtaken pay day undid a later one](an-overtaken-pay-day-undoes-a-later-one.md)
- [A firm's own book passed for another computer's](an-own-book-passes-for-a-strangers.md)
- [An undo for all reopened paid e-invoices](an-undo-for-all-reopened-paid-bills.md)
- [A batch that listed no payments left its bills on offer](an-unlisted-batch-leaves-its-bills-on-offer.md)
- [An unmounted disk was taken for a new one](an-unmounted-disk-was-taken-for-a-new-one.md)
- [In Tryton, a bill that awaited posting hid a payment](an-unposted-bill-hid-a-payment.md)
- [A worker that no other operator could call counted as ready](an-unreachable-worker-counted-as-ready.md)
- [A copy of an export that was never sent passed for a new one](an-unsent-copy-passed-for-new.md)
- [A rejection that its killed command never told passed for saved](an-untold-rejection-passed-for-saved.md)
- [`charter update` by root stopped the server at its next start](an-update-locked-the-server-out.md)
- [The upgrade dropped an unsaved list in silence](an-upgrade-drops-an-unsaved-list.md)
- [During an upgrade, the status hid servers that were catching up](an-upgrade-hid-who-was-catching-up.md)
- [With all seven up, failed committees were tried again without a pause](attempts-have-no-pause.md)
- [`charter show` hid the limits](charter-show-hid-the-limits.md)
- [`check` passed what `send` refused](check-passed-what-send-refused.md)
- [`choose` succeeded without saving](choose-succeeded-without-saving.md)
- [`clients` and `watch` took each other's work for their own](clients-and-watch-shared-one-note.md)
- [`clients` called a client saved beside unsent files](clients-called-unsent-files-saved.md)
- [`clients` hid the questions about a bank statement](clients-hid-a-banks-questions.md)
- [Columns of payment terms stopped an export with a question](columns-of-payment-terms-stopped-an-export.md)
- [Rows that lower an account were dropped, and void ones counted](credit-rows-were-dropped.md)
- [Four credits and payments lowered nothing](credits-that-lowered-nothing.md)
- [Servers on crowded hosts fell behind the timetable without a fault](crowded-hosts-were-taken-for-slow-servers.md)
- [Small nights crawled on busy processors, and stood still under faults](small-nights-crawled-on-busy-processors.md) (partly open)
- [Deleting an old statement repeated its setoff](deleted-statements-repeat-a-setoff.md)
- [Enter did not set a pay day](enter-does-not-set-a-pay-day.md)
- [Erased seeds stayed in the servers' memory](erased-seeds-stay-in-memory.md)
- [A credit for a short payment, or a rewritten e-invoice, showed a false refund](false-refunds-on-einvoices.md)
- [Beyond 175 ms no link was measured](far-servers-are-never-measured.md)
- [Servers that were far apart failed their set-up, and lost their workers](far-servers-failed-every-set-up.md)
- [The files of runs never came over a thin link](files-of-runs-never-came-over-a-thin-link.md)
- [`status` said "saved" after a sending that had failed on an error](files-with-errors-passed-for-saved.md)
- [Going from exports to e-invoices closed open bills and showed false refunds](from-exports-to-einvoices.md)
- [What a check of the questions and the clock found](gaps-in-asking-once.md)
- [GnuCash's connector missed a register's payment, and a doubted bill counted as paid](gnucash-missed-a-registers-payment.md)
- [Held-back rows moved under the pointer](held-back-rows-move-under-the-pointer.md)
- [An import and a connector each booked the same run](import-and-connector-booked-one-run.md)
- [Instalments in statements that never lay together were not added up](instalments-in-separate-statements.md)
- [The largest nights lacked the guard against long bands](large-nights-lacked-the-guard-against-bands.md)
- [Large uploads pushed each other out just before their ends](large-uploads-pushed-each-other-out.md)
- [Lists and invitations lacked held-back invoices](lists-and-invitations-lacked-held-back-invoices.md)
- [Colluders' long books shortened the splitting's table](long-books-shortened-the-table.md)
- [Five servers that had to be silent for over 153 s never finished a run](long-silences-never-finished.md)
- [Paid rows and credits were missed under words that no list has](marks-in-unlisted-words.md)
- [Colluders' near ties forced a whole component down to pair netting](near-ties-forced-the-floor.md)
- [Nobody was paged while a run kept killing the servers](nobody-was-paged-for-a-crash-loop.md)
- [`status` said "not saved" after the upgrade](not-saved-after-the-upgrade.md)
- [Under `watch`, one bad file stopped the others](one-bad-file-stopped-the-others.md)
- [One failed write stopped the log, and the server did not exit](one-failed-write-stopped-the-log.md)
- [One failure of the journal of votes could end a server](one-failure-ended-a-server.md)
- [One press on the page emptied the book](one-press-empties-the-book.md)
- [One slow sync beside two stalling leaders made a save take over 2 s](one-slow-sync-beside-stalling-leaders.md)
- [Options were ignored, and looking at the padding erased it](options-were-ignored.md)
- [A client was called saved although other files had replaced its inbox](other-files-passed-for-the-inbox.md)
- [Paid bills that the readers still miss](paid-bills-that-readers-still-miss.md)
- [A payment left bills on offer that it had paid without naming them](payments-for-bills-that-they-do-not-name.md)
- [Payments with a fee, a discount or another bill did not add up, and others counted twice](payments-that-did-not-add-up.md)
- [A bank statement was weighed against an old state](payments-were-weighed-before-the-fetch.md)
- [A bank payment was weighed without the other payments, the credited invoices or the listed ones](payments-were-weighed-one-by-one.md)
- [The Python library warned only once](python-warned-only-once.md)
- [A command was refused if the firm's other computer had just saved](refused-beside-another-computer.md)
- [Files that were not taken hid their credits and payments](rejected-files-hide-credits.md)
- [Removing a firm from the browser lost an unsaved withdrawal](removing-a-firm-loses-an-unsaved-withdrawal.md)
- [Repair on a thin link got nothing, and kept the link full](repair-never-ended-on-a-thin-link.md)
- [Replaced large books keep their disk](replaced-large-books-keep-their-disk.md)
- [Restarted servers give no statement while fewer than five are up](restarted-servers-give-no-statement.md)
- [Two restarts of a member, or liars, idled healthy workers](restarts-idle-healthy-workers.md)
- [Rot was found only at a start](rot-was-found-only-at-a-start.md)
- ["Saved" stood under files that were never sent](saved-stands-under-unsent-files.md)
- [`send` did not ask what is booked after a whole setoff](send-does-not-ask-after-a-whole-setoff.md)
- [The servers refused a withdrawal, and the paid bill was set off](servers-refused-a-withdrawal.md)
- [`simulate` failed firms during a replacement](simulate-failed-firms-during-a-replacement.md)
- [A restarted server filled its thin link with six copies of the same blocks](six-copies-of-blocks-filled-a-thin-link.md)
- [Slow disks beside two liars made a sending time out](slow-disks-beside-liars.md)
- [Smaller ways in which the page misled](smaller-ways-in-which-the-page-misled.md)
- [Other users could read a firm's statements](statements-were-readable-by-all.md)
- [Stock Tryton booked two drafts of a statement, and could take the wrong one of two parties](stock-tryton-books-some-imports-wrongly.md)
- [A server ran on without a listener, and a disk error at its start was a panic](tasks-died-unseen.md)
- [A test invoice, and one that a note assigns to a factor, were read as debts](test-invoices-were-debts.md)
- [The accountant's page advised an option of the command line](the-accountants-page-advises-an-option.md)
- [The accountant's page showed an old state, and lost a press](the-accountants-page-shows-an-old-state.md)
- [The auditor's totals showed single firms](the-auditors-totals-showed-single-firms.md)
- [The bar said "may have set off" after the publication](the-bar-keeps-an-old-warning.md)
- [The quota that the guide gave was too small](the-guides-quota-was-too-small.md)
- [The page discarded a withdrawal that was made during a sending](the-page-discards-a-change-during-a-sending.md)
- [The page did not say that a closed run may set off a withdrawn bill](the-page-does-not-warn-of-a-closed-run.md)
- [The page took a bill for a receivable](the-page-takes-a-bill-for-a-receivable.md)
- [The page wiped an answer, and took the focus from a field](the-page-wipes-an-answer.md)
- [The manager's report raised false alarms, and missed true ones](the-report-misled.md)
- [The page's review differed from what was sent](the-review-differs-from-what-is-sent.md)
- [The row that says what is booked was an error without an amount](the-row-that-says-what-is-booked-is-an-error.md)
- [The solver's code could have a secret opened as a stored forest](the-solver-could-forge-a-stored-forest.md)
- [The first sending after the upgrade held back a fresh export](the-upgrade-doubts-a-fresh-export.md)
- [Two Tryton connectors at once booked a run twice](two-connectors-booked-a-run-twice.md)
- [Two credit notes with one number freed an invoice](two-credit-notes-with-one-number.md)
- [Two liars kept a firm from noticing that its clock was ahead](two-liars-hid-a-wrong-clock.md)
- ["Undo all" lifted withdrawals that the page did not list](undo-all-lifts-what-it-does-not-list.md)
- [`--time-zone UTC+1` closed runs two hours late](utc-plus-one-was-west.md)
- [Wages paid a namesake's bills, and "Group EUR" was a batch](wages-paid-the-bills-of-a-namesake.md)
- [`watch` never added an export's rows after a bad file](watch-adds-no-rows-after-a-bad-file.md)
- [`watch` missed a bill that another computer had sent from its folder](watch-missed-a-file-that-came-and-went.md)
- [`watch` missed its last chance before an amended cutoff](watch-missed-an-amended-cutoff.md)
- [`watch` missed a change that left its files as it had sent them](watch-missed-changes-in-the-same-files.md)
- [What lingers showed in a book's shape](what-lingers-showed-in-the-shape.md)
- [Word of a stranger's book was lost](word-of-a-strangers-book-was-lost.md)
- [Workers that could not reach each other stopped the run](workers-that-cannot-reach-each-other.md)

## One verdict for each bill

- [A run paid direct debits](a-run-paid-direct-debits.md)
- [A run paid what the book held back](a-run-paid-what-the-book-held-back.md)
- [A figure exceeded its bill](a-figure-exceeded-its-bill.md)
- [A run took a payment or a setoff off as a credit](credits-were-pooled.md)
- [A full book forgot which credits were taken](taken-credits-were-forgotten.md)
- [An instalment below the setoff ended its bill](an-instalment-ended-its-bill.md)
- [An office paid last year's e-invoices](an-office-paid-old-einvoices.md)
- [A booked setoff within a sum was taken off again](a-setoff-in-a-sum-was-taken-off-twice.md)
- [A run by the day passed over due bills without a word](due-bills-were-not-named.md)
- [A debt was paid under two numbers](a-debt-was-paid-under-two-numbers.md)
- [Payments went by old files](payments-went-by-old-files.md)
- [A part payment or a part credit was taken for all of its bill](a-part-payment-was-taken-for-all.md)
- [An export that was sent twice showed a false refund](a-repeated-export-showed-a-false-refund.md)
- [A paused run blocked every payment](a-paused-run-blocked-every-payment.md) (partly open)

## The record of payments

- [An old book held back every new bill, and lost its suppliers' names](an-old-book-stopped-paying.md)
- [A run beyond the book's room had no file, and could not be cancelled](a-large-run-lost-its-own-bills.md)
- [Old payments were forgotten, and paid again](old-payments-were-paid-again.md)
- [Bank entries beyond 4,096 counted twice](payments-beyond-4096-counted-twice.md)
- [A payment run without a file was hidden, or had two](a-run-without-a-file-was-hidden.md)
- [The first account that was seen was trusted](the-first-account-was-trusted.md)
- [A cash command succeeded although another program had dropped its change](a-dropped-change-was-called-saved.md)
- [All of an office's clients had one message id](clients-shared-a-message-id.md)
- [A shared layout overrode a client's own](a-shared-layout-overrode-a-clients-own.md)
- [A repeated cash command was told to repeat itself](a-repeated-cash-command-was-told-to-repeat-itself.md)
- [One `watch` took another's setoffs](one-watch-took-anothers-setoffs.md)
- [`watch` read its own statements](watch-read-its-own-statements.md)
- [A proposal's accounts were neither checked nor kept](a-proposals-accounts-were-not-known.md)
- [Transfers to one payee took quadratic time](transfers-to-one-payee-took-quadratic-time.md)
- [The page offered a cancelled run's file, and misworded two failures](the-page-offered-a-cancelled-file.md)
- [A late statement settled a confirmed rest](a-late-statement-settled-a-confirmed-rest.md)
- [A setoff that is booked after a confirmation is taken off twice](a-setoff-booked-after-a-confirmation.md)
- [The rest of a half-paid bill is not named](the-rest-of-a-half-is-not-named.md)
- [Saves paused while the state was encoded](saves-paused-for-encoding.md)
- [The second stand-by was not awaited](the-second-stand-by-was-not-awaited.md)
- [A seasonal chain of small debts cleared almost nothing](a-seasonal-chain-cleared-almost-nothing.md)

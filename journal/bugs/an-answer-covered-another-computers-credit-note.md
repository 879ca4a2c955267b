# An answer covered a credit note that another computer saw later

**How it showed.** Found by a review of [the fix for confirmations](a-confirmation-outlived-the-cutoff.md), on real servers at `37a3999`. A person is asked about a harmless credit note. A second computer then sees one for invoice 41, which was set off, and saves a book. The first takes that book over, and its person answers the first question truly. Invoice 44, which bills 41 anew, went ahead.

**Cause.** A new credit note made the question be put again only if this folder had read its file. One that came with a book did not.

**Fix.** When a folder learns of a newer book or takes one over, its questions about credit notes are put again. A book names only the firms that they concern, so it cannot tell a new one from an old one.

**Test.** `a_confirmation_answers_for_no_credit_note_that_another_computer_has_seen_since_the_question`.

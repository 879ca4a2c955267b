# A takeover dropped an older format's pay days, a doubt and stricter choices

Found by a review of the fixes for [pay days](a-bad-file-costs-a-pay-day.md) and [a new key](a-thiefs-pay-day-outlasts-the-key.md), at `cb1e896`. The model that wrote them had suspected the last two.

**A second part in another format.** [One fix](one-credit-note-fills-the-backup.md) gave the backup's second part another field. A part that could not be decoded passed for an empty one.
On real servers, the program of `c01a30e` sent a book that remembered a pay day. The newer one recovered it, asked nothing, and the bill was set off on that day. With the newer program on both sides it was not.
Now such a part counts as cut short, so the folder asks about old invoices. A program from before that field still takes a newer book's part for empty, so upgrade all of a firm's computers together.

**The doubt about a book that is gone.** The folder that replaced such a book held its invoices back. Another stale folder then sent them unasked, since they had gone ahead in its own earlier book. This was shown only on the model of the servers.
Now earlier books do not answer for an invoice that is held back by a book whose folder has come to doubt them.

A review of that fix found that it went by the day of the doubt, so it missed a second doubt on one day. On real servers, a stale folder then sent a bill that a third one had held back, and it was set off on its pay day. Without the first doubt it was held back. On the model, the same went for a doubt about one firm's credited numbers.
Now earlier books also do not answer for a held-back invoice across a book that this folder has never had.

**Stricter choices of days.** On real servers, a second computer chose to drop bills seven days before they are due. The first was then given a new key and sent its files, and that choice was gone. Only old invoices were asked about.
Now the stricter days of the book that is replaced hold. Unlike `recover`, that [looks at no earlier book](a-thief-hides-stricter-choices.md). So a thief can leave an old folder's limits stricter too, which `choose` undoes.

**Tests.** In the client's `folders.rs`, `after_a_book_whose_second_part_has_another_format_…`, `a_doubt_about_one_firm_or_a_second_on_one_day_…` and `the_doubt_about_a_book_that_is_no_longer_kept_reaches_another_stale_folder`. In its `thieves.rs`, `a_stale_folder_that_is_given_a_new_key_gets_the_stricter_choices_…`.

That review also attacked the other two fixes on real servers, with books from the program of `c01a30e` and with stricter choices before a new key, and they held. By reading, a second part is noticed only if it can be inflated. One that cannot [still passes for empty](an-unreadable-backup-passes-for-empty.md), as none at all does, so a later format must keep that packing.
A third review reran the second doubt on one day on real servers at `0471bbe`: the stale folder held the bill back, and nothing was set off.

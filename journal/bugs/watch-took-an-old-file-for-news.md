# `watch` took a file that had not changed for news

**Fixed.** Found by a review of the clients, on real servers at `640f95c`.

**How it showed.** A person sent a fresh export without a paid bill, or lowered one with `--add`. Then another of the watched files changed, and `watch` sent the bill again from the older export. It was set off.
And any e-invoice that arrived counted as a new sending of all files. So a bill took part again after its pay day, and `--book-stands-days` never ran out.
That a withdrawn invoice was left out was in no event, so a program could not see it.

**Cause.** If any file had changed, all were read as new.

**Fix.** `watch` remembers each row with the writing of its file. For a row that it has read before, the list speaks: its amount, its day, or its absence, which is told. The event `saved` has `left_out`.

**The test** is `watch_takes_no_news_from_a_file_that_has_not_changed`.

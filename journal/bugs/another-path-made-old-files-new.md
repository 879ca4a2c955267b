# Another path to the same folder made its old files new

**Fixed.** Found by a review of the fix for [old files](watch-still-took-old-files-for-news.md), on real servers at `059e383`.

**How it showed.** A person sent a book without a paid bill, whose e-invoice stayed in the watched folder. `watch` was then started with a relative path to that folder, in place of the absolute one. It sent the bill again, and 1,000.00 was set off.

**Cause.** A file was remembered by its path as it was given, besides its contents and its time.

**Fix.** The contents and the time are enough. A copy that gets a new time is still news.

**The test** is `an_old_file_is_no_news_under_another_path`.

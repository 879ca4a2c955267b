# A test counted the servers' files while they were still copying

**Found by** CI, which refused `1861d63b` with "57 files, up from 56". The same code had passed before.

**Cause.** `ten_nights_keep_every_promise_and_no_cent_is_set_off_twice` counted the files under `data/runs` just after the fifth night, and demanded no more after the tenth.
That count used to be too high, if anything, since the last checkpoint was not yet erased. Since servers copy each other's roots, it can also be too low.

A model listed the folders ten times a second. After the fifth night the fullest had 56, 52, 54 and then 57 files, within 0.4 s. After the tenth it also settled at 57. So no file leaks, and the test was wrong.

**Fix.** The test works out what a server needs, and waits until each of the seven has just that many files. That is stricter: the old bound could hide a leak behind a checkpoint's files, and did not notice a missing file.

**Cost.** None.

**The same copying** failed `it_tells_of_missing_audits_and_waits_for_only_one` once, which removed `data/runs` file by file while its server wrote there. It now renames the folder.

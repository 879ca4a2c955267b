# A repeated write of a run's seeds was called durable before its name was synced

**Fixed in part.** Suspected by a review of [the fix for replaced seeds](bug-seeds-erased-before-their-replacement.md), and shown on a model of a disk. It was not shown on real servers.

**How it showed.** A write of seeds renames its file, and the sync of the folder then fails. The write is repeated and succeeds at once. After a power cut that server has no such file.

**Cause.** A write that could read the file did nothing.

**Fix.** It syncs the folder then too.

**What is left,** by a review that only read it. A repair first asks whether the file can be read, and then does not write it again. So its name stays unsynced until the next write or start, and a run's other files are alike. That takes a failed sync and then a power cut, and costs one server's copy, which its peers repair. It has no test.

**The test** is `a_write_that_is_repeated_syncs_the_name_that_the_first_did_not`.

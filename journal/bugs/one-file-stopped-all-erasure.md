# One file that could not be erased kept a server from erasing the others

**Fixed.** Found by a review of the operator's tools, which attacked [the fix for a directory among the seeds](seeds-erased-before-their-replacement.md), on real servers at `c01a30e`.

**How it showed.** With a directory under the name of a file of seeds, that server kept other old seeds after a refresh, for good. It rightly never said that it had erased them. By the code it removed no other file of a run either, so its disk would fill. `server recover` did not help.

**Cause.** The sweep ended at its first failure, and a directory always failed.

**Fix.** The sweep goes on, and reports the first failure at its end. An empty directory is removed. One that holds somebody's files stays, and the server logs that it cannot erase, and does not say "erased", until its operator removes it.

**The test** is `a_file_that_cannot_be_erased_spares_no_other_and_an_empty_directory_goes`.

A review gave one real server eight such directories with contents, and another an empty one. Through nine nights with power cuts both kept no more files than their peers, but for those eight.

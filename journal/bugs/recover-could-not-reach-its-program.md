# `server recover` failed if only root could reach the program

**How it showed.** Found by a review of [the fix for a disk that was left to root](recover-left-the-disk-to-root.md), on the real program at `1b02ddb`. It lay in a folder that only root could enter, as root's home is.
`recover` failed with "Permission denied". With the folder open to all, it passed. That fix's test would have failed in such a checkout too.

**Cause.** It started the program again by its path, as the server's user.

**Fix.** It starts `/proc/self/exe`, which needs no way through those folders.

**Test.** `root_prepares_a_new_disk_for_the_user_that_the_server_runs_as` now runs the program from such a folder.

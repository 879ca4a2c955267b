# `server recover` left a new disk to root

**How it showed.** Found by a review of the operator's tools, on real servers at `15c3f5e`. Root followed the guide for a dead disk, and the packaged server, which runs as its own user, then failed at every start.

**Cause.** A new file system belongs to root, and `recover` closed it to all others.

**Fix.** Run by root, it gives `data/` to the owner of the server's key, and does the rest as that user.

**Test.** `root_prepares_a_new_disk_for_the_user_that_the_server_runs_as`. It shows nothing unless the tests run as root, and we did not try it under systemd.

# An unmounted disk was taken for a new one

**Fixed.** Found by a model, in the check of the operators' tools.

**How it showed.** A server started although its disk was not mounted, and copied its seeds of all books to the system's disk. Once the disk was mounted over them, no refresh erased them.

**Cause.** It refused a missing `data/`, but a mount point is an empty folder.

**Fix.** It refuses a `data/` that neither `init` nor `recover` has prepared.

**Test.** `an_empty_mount_point_is_no_data_until_it_is_recovered`.

**Cost.** An empty `data/` that an earlier release's `recover` left needs `recover` again.

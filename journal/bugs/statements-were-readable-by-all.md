# Other users could read a firm's statements

**Found by** a model that checked the guards on real servers at `aeb6ae80`.

**How it showed.** The outbox of `watch`, statements, notices, lists and invitations had mode 644, in a folder of 755. Also, `verify-notice` read a file of any size, and `ui` took requests of 512 MiB.

**Cause.** Only the client's own files went through the function that makes them private.

**Fix.** All do, which also syncs them before a run is noted as told. New folders have mode 700. A link or a device is written through, and keeps its mode. Both sizes are now limited to that of any other file.

**Tests.** `standing::only_its_owner_…` in `bin/gridlock-firm/tests/scenes`. `options::a_notice_that_is_too_large_…` there too. The limit of `ui` has none.

**Cost.** A program of another user that reads statements, or writes to a new folder's inbox, needs to be given access.

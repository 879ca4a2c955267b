# `charter update` by root stopped the server at its next start

**Fixed.** Found by a model that tested the operators' tools of aeb6ae80.

**How it showed.** Under a umask of 077, the server's own `charter.toml` became root's and unreadable. The server ran on, and exited at its next start.

**Cause.** A new file was renamed over the old one, and kept neither its owner nor its mode. `charter amend` wrote `--to` in the same way.

**Fix.** The new file gets both before the rename. It is created afresh, so that root follows no link in the server's folder. `update` also warns now if fewer than five servers answered. It costs nothing.

**Test.** `a_copy_that_was_brought_up_to_date_keeps_its_owner_and_mode`.

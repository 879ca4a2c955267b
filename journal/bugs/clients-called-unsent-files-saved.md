# `clients` called a client saved beside unsent files

**Found by** a model that followed the manual on real servers at `aeb6ae80`.

**How it showed.** A file left the inbox, or an export in a subfolder was written anew. `clients` said "Saved", and the run set off the paid bill.

**Cause.** It compared the times of the inbox's top entries with that of the last sending.

**Fix.** [One function](../firms-programs/where-a-firm-stands.md) compares a fingerprint of all the files with that of the last ones that were taken whole. `status` does so too, also for the files of `watch`. The fingerprint no longer depends on how a path was typed.

**Tests.** `standing::a_client_is_not_saved_once_…`, `standing::a_firm_is_not_saved_while_…`, `standing::a_client_stays_saved_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** Each look and each sending reads those files.

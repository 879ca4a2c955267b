# `status` said "not saved" after the upgrade

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** `watch` with a relative path sent nothing, and `status` called its file unsent.

**Cause.** The fingerprint of `aeb6ae80` has the path as typed, and `status` reads it by the whole path.

**Fix.** The first round stores the new fingerprint in its place.

**Test.** `a_firm_whose_files_the_last_release_has_watched_stays_saved`.

**Cost.** None.

# The check of an upgrade expected a new version of the charter

**Found by** a model, running `tools/upgrade-from-release` from 63808975.

**Cause.** Its scenes were written for the upgrade before, which brought a version, and whose older firms could not read a restore.

**Fix.** They now demand that the next version is refused, and then amend a limit, which firms of both releases must follow. Two firms keep the release's program through the restore, and must be set off in its first run. Folders that have not heard of the restore must take notices from after it.

**Test.** The two scenes of the kind `rolling`. A release that brings a version must raise it there again.

# An old copy of the charter did not start a newcomer's server

**Fixed.** Found by a model that tested the operators' tools of aeb6ae80.

**How it showed.** A server that had come in by a replacement stopped on an unedited copy from before that, although the guide allows any copy.

**Cause.** A server asked its peers for amendments if it could not bind its port, but not if the charter lacked its key.

**Fix.** It asks then too. So a former operator's server takes up to 3 s longer to say that it has no seat.

**Test.** `a_newcomer_starts_on_a_copy_of_the_charter_from_before_its_time`.

# Three tests of the long campaign had three faulty servers

**How it showed.** `every_lie_at_once`, `flooders` and `flooders_who_censor_and_drip` could hang after their night had passed, with the log at one height.

**The cause.** They wipe an honest server beside two liars, so the log needs the liars' help. A server that floods false certificates is muted, and its true certificates are then ignored as well.

**The fix.** The liars stop sending false certificates once the night has passed, and keep all their other lies and floods during the rebuilds. No limit, timing or seed changed.

**Tests.** Those three, in `testing/adversary/tests/liars`. They are part of the long campaign, which CI does not run.

A second checker found that this left no test of a rebuild under false certificates. `servers_are_rebuilt_under_a_flood_of_false_certificates`, in the same campaign, has one flooder and no truce, which is two faults.

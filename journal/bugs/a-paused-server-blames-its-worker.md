# A paused server blamed its healthy worker

**Found** by a model, in a test of runs under faults.

**How it showed.** A server was paused twice for 6 s. Its worker, which nobody had touched, then sat out the run.

**Cause.** A worker hangs up on a silent server. On waking, the server took that for the worker's failure.

**Fix.** A server that has itself stood still for over a second in an attempt blames no worker for it.

**Test.** `a_server_that_was_paused_does_not_blame_its_worker`.

**Cost.** A worker that really fails in such an attempt is let off once.

# Two liars can open a result before it is published

**Open, and argued to have no fix.**

**How it shows.** A run's result is fixed, and the servers send the seeds of its release pad to the log. Two liars lack only one of the 21, and every honest server's entry has it. If they were in the committee they
also hold the slices, so they can give a friendly firm its statement. If the network splits just then, that firm is ahead of the others for as long as the split lasts. The specification says that every firm can fetch a result or none can.

**The cause.** Some honest server must be the first to send the last seed, and the network may deliver only that message.

**What was tried.** [The designs for publication](../checkpoints/atomic-publication.md) that we weighed all have such a moment, and most have a worse one, before the result is final. Here it is final: nobody can abandon or change it,
and every firm gets the same result once five servers can talk. This is an argument, and not a proof.

**The test** is `nobody_can_open_a_result_before_every_firm_can` in `testing/models/tests/no_fix.rs`, which is expected to fail. It plays the rules of a run, and counts the seeds.

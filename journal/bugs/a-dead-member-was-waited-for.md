# A selection waited half a minute for a dead member

**Found by** a model that tested real servers under faults.

**How it showed.** One server was down, and a member restarted. Then the stand-by that had replaced it crashed. Five sound servers were ready at once, and no committee sat for 31 s.

**Cause.** The long wait is for stand-bys that would make an untried committee. It counted all who were present in the last attempt, even those whose ports no longer answer.

**Fix.** Such a server is not waited for. A stand-by still is if its absence would be charged, since a flood can make it seem gone while it copies the checkpoint. No entry is applied differently: a server only votes `Proceed` sooner.

**Test.** `a_server_that_takes_no_calls_is_not_waited_for_as_a_stand_by`.

**Cost.** Liars who flood an honest stand-by's run port while it copies can have a committee of theirs sit a second time.

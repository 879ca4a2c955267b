# Without a fault, a far server was chosen and committees were replaced

**Found** by a model, in a test of runs under faults.

**How it showed.** Five servers were near each other, and two 20 ms away. From the second night on, the first committee had a far one, and up to 21 were replaced.

**Cause.** A server said who was far only after it had measured again, and by then a small night's committee was selected.

**Fix.** It says so before it reports ready, from its last measurement. Four nights then had the near five, and none was replaced.

**Test.** `two_far_servers_stand_by_night_after_night`.

**Cost.** One more vote a night from each server that finds another far. A server that has just started has nothing to say yet.

# A run that did not fit in memory killed its servers again and again

**Found by** a model, in [the check of the promises](../checks/check-of-the-promises-with-carriers.md). Servers were killed at 550 MiB until operators abandoned the run, and nothing said why.

**Cause.** A server that started knew nothing of its last end, and took the run up again.

**Fix.** It notes in `data/runs/tries` at which checkpoint it takes a run up. After three deaths there it stays out for a minute, and four times as long after each further one, up to four hours. If the forecast is beyond its limit, each death counts twice.
A run that adds under 64 MiB, within the limit, never counts. Meanwhile the server saves books and votes. A restart ends the pause, so an operator who has added memory need not wait. `gridlock status` now prints why each server is not ready, which only `--json` had shown.

Since [shards are sized by what members hold](../shards/shards-that-fit.md), deaths count for the whole run.

| Option | Verdict |
|---|---|
| Refuse a run whose forecast is beyond the limit | The forecast is an upper bound, so nights that fit would be lost. Nor does a server know what other processes take. |
| Give up when the resident size nears the limit | One step can take gigabytes between two looks. |
| Stay out for good | Three deaths from another cause would strand a run. |

**Tests.** Those in `crates/runner/src/deaths.rs`. Seven real servers with 40,000 invoices, killed at 240 MiB by a limit that they could not see, died 16 times in all before three stayed out and said why.

**We first counted every start.** A model that read the fix saw that an operator who restarts a sound server would then be told of memory, and wait. So a signal that can be caught, or a known error, erases the note.

**Cost.** A server that is killed three times between two checkpoints of a large run is out for a minute. The run still has to be abandoned, or given more memory.

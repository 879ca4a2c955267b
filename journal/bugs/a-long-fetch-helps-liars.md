# A stand-by's long fetch helped two liars

**This is partly open:** a fetch no longer loosens the pace, but the night still waits for it.

Two liars could abort just when the honest stand-bys lacked a large checkpoint. The largest has 750 MB, which needs 200 Mbit/s to arrive in 30 s, and a liar could serve a file at 4 MB/s.

| A fetch takes | What it costs |
|---|---|
| Up to 30 s | The selection waits for it. Twenty such waits are 10 minutes, which [the model](../../docs/failing-servers.md#how-many-minutes) leaves out. |
| 120, 190 or 300 s | The honest five are charged for being absent. On the real rules, the liars may then take 1.08, 1.38 or 1.71 times the timetable for the rest of the night. |

**The fix has two parts.** While a run waits for its next committee, a peer that falls behind a third of the link's rate is *raced* by the next, up to three at once.
And a selection waits for seven times the link time of the whole checkpoint, on top of the 30 s. **We first allowed three.** A review showed that each liar can keep just to a third of the rate and then spoil the last byte.

| Option, not built | Verdict |
|---|---|
| Fetch pieces from all holders at once | A blob has one hash, so a false piece would name nobody. |
| Race at all times | A member sends files only in the gaps of its link, so stand-bys would triple that load all night. |
| Let the time that a looser pace grants pay off charges for absence | The count of 20 committees would need a new argument. |

**What is left** is the copy itself. Liars can still abort just after a large checkpoint, and the night then waits for what the stand-bys lack: for 750 MB at 1 Gbit/s, 6 s from an honest peer and 44 s if both liars are asked first, by calculation. A peer that spoils a file is asked last for a minute.
In the join of a full-size night nearby, honest stand-bys were ready after 2.8 s at most in the changes that we looked at.

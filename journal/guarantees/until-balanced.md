# Stopping when the night is balanced

**The problem.** More than half of the fixed schedule is insurance that an ordinary night does not need, and a hard night would gladly take more than it offers. A cooperative that is willing to reveal a little
should be able to have both. `until-optimal` already opened a bit after each refinement, but its question needs a certificate, which takes 253 passes, and on a large night the answer is nearly always "no".

## What to ask

| Question | Why not |
|---|---|
| Is every firm balanced? | A night with a tangle of giants would say yes with 99% of its value clipped away. After an attempt in cells it would say yes with a tenth lost at the cuts. |
| Has the total come near the descent's? | Colluders' giant debts swamp the total, and hide the failure of the cell that matters |
| Did the last attempt gain little? | So does one that failed |
| "Balanced?" and "clipped?" apart | Two bits, and the second names a cause |
| **Has every account been seen in full, inside a cell that balanced?** | |

Each account carries one secret bit, which an attempt clears if the account was inside a cell that balanced at a fine unit, that did not lose against its start, and that did not want more of it than clipping allowed.
The question is the OR of those bits. The auditor's `fell_back` is the same bit, so it has one meaning in all modes. Pair netting and the rings run in any case, since an attempt can balance without seeing a long ring.

It errs towards going on. On a plane some account is cut every time, so such a night usually runs to the cap. We accept that, because colluders can force the cap anyway.

## When to ask

Asking after every sweep would save an ordinary night one or two of them, and would tell the exact number that it needed. We ask after the sixth, after every fourth from then on, and after each attempt.
Since the run stops at the first "yes", all that is revealed is one of ten to twenty stages.

The next cut is not sought beside the descent in this mode, as it is on the fixed schedule, because an ordinary night would pay for its gates and never use it.

## The guard

The solver computes the bit, and is outside the trusted core. The caller therefore keeps the count: it opens nothing under `fixed`, no more often than the schedule allows, and never again after a "yes".
Writing that, we found that `until-optimal` had been opening one copy of its verdict for each lane, so a wrong solver could have passed out 20 bits at a time. Both modes now open one.

An independent review found it sound, and added a condition that we had missed. A liar can see a verdict and abort, so that the step is done again. That shows nothing new only while the solver's results depend on the books and the
public coins alone, and never on a shuffle or on the number of lanes. A test resumes such a run on another backend after every step.

`until-optimal` now begins as this mode does, with at most one further attempt. That makes its ordinary nights cheaper, and means that it reveals these bits too.

It had to stay exact wherever it was. On deep economies of 4,000 firms the old solver needed all four refinements of the default cap on three seeds, and none on two. The new one starts further away, by up to 8e-4,
and on one seed needed five. So a refinement has eight phases in place of six, and starts from PDHG's own flow, which fits the prices better than the swept one. All five seeds then need three.

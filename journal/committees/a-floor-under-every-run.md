# A floor under every run

**The problem.** A run's end rested on each fault being diagnosed. [One that was not](../bugs/workers-that-cannot-reach-each-other.md) repeated the same attempt for ever, and [three times a second](../bugs/attempts-have-no-pause.md).

**The rule** is in `crates/rules/src/run/fallback.rs`. Each server counts the aborts since the last checkpoint.

- A member offers half of its machines after two aborts whose suspects all sit in its committee, and one after three. From four on, the attempt's id gives one attempt in four all machines again. [Since then](../bugs/restarts-idle-healthy-workers.md), plain failures count less, and none until the committee itself has failed.
- A server reports ready 3 s later for each abort of the committee that is next, or as soon as three others have.

| Option | Verdict |
|---|---|
| Test each pair of workers before an attempt | It is one more diagnosis, and misses a worker that loses large packets or does not compute. |
| Keep the count in the replicated state, and select on `Proceed` votes alone | Servers of aeb6ae80 would select other committees from the same log. |
| Count all of a run's aborts, which the state has | An upgrade of seven servers across a run would leave all workers idle. |
| Count every abort since the checkpoint, whoever sat | Two liars would put the honest five on one machine just by complaining. |
| Pause by the number of all aborts | If the honest five have wasted 30 s, liars get 200 attempts, and the pauses add up to hours. |
| Stay on one machine for good | A night that does not fit in one would never end, after a passing fault. |
| Return to all machines at the next checkpoint | One machine misses the timetable of four, so each handover would bring the aborts back. |

## Why the log cannot fork

No entry is applied differently, and no stored or sent format changes. A server only says later that it is ready, and tells the other members of fewer machines. A slow server, or one whose workers are down, has always done both. `lost_ms` grows by the pause, and was always a member's own word.
The counts come from the log alone, so they show nothing of any book.

The state does not say in which attempt a checkpoint was saved. So a server that restarts counts from the latest abort, and may differ from the rest. That is harmless, since the middle offer decides and three ready servers end every pause.
Beside servers of aeb6ae80, the machines fall once three members are upgraded, and the pause holds once five servers are.

Another model, which did not write it, has read the rule and this argument, and accepted them.
On real processes, a run that aeb6ae80 began with a broken link between workers was published, equal to its rehearsal, once three of its five members were upgraded.

## What two liars gain

**By their own aborts, nothing,** while the honest five have wasted nothing. The next committee is then untried, so there is no pause. Each abort's suspects hold a liar, so none counts against the five.

**By the pause, after a mishap of the five.** Liars could already sit until each of their 20 committees had wasted as much as the five. A pause before an attempt that saves nothing is reported as that committee's waste, so it comes out of the same sum. Each committee can overshoot by its last pause, and one more pause is free for each checkpoint, which sets all counts back.

**By the fall to one machine, up to the whole gain of workers.** By reading, a liar can send its list of workers late to one honest member, so that another's worker calls that one in vain and complains of it. A flood can do the same. Three such aborts put the honest five on one machine each for the rest of that run.
With four machines, that night then takes about 1.7 times as long and twice the memory. We did not play it. We first accepted it, since the five cannot tell it from a broken link. It now takes a failure of the five themselves.

## What it costs

Nothing without aborts. With two servers down, one broken link between workers costs two attempts, of up to 12 s each. In the simulator with all seven up, three such workers cost 12 attempts, and seven, among four machines an operator, cost 20.
After an outage, a run may resume one pause late.

# The check of the promises at c9880de4

A model that wrote none of the system played [all 98 scenes](../../docs/promise-list.md) on a release build of c9880de4, with seed 3901 as before. No person checked this, and nothing later was played.

**No book was lost, and no server gave a wrong result. Two known issues still settle a debt twice, and a signal from outside ended one server.**

| Scene | b9c0ac9d | c9880de4 |
|---|---|---|
| `two-numbers-and-two-wrong-answers`, which plays [a debt billed anew](../bugs/debt-billed-anew.md) and [two misstated bookings](../bugs/two-wrong-answers-settle-twice.md) | **Broken**: P5, P43, P45 | **Broken**: the same |
| `old-seeds-after-a-refresh` | Kept | **Broken**: P78, by [a hangup](#a-paused-server-was-hung-up) |
| `nights-of-trade`, `workers-carry-long-tables` | **Broken**: P73, [late](#three-nights-were-late) | Kept |
| `rush-before-a-cutoff`, 30,000 firms due | Not played | Kept, 32,262 in time |
| The other 93 | Kept | Kept |
| The 41 reproductions of the bugs of 07b5525, unchanged | `clock-back.py` late, then all pass | All pass |

On c9880de4 that was 130 runs, 2,844 commands of firms and 697 faults, and it judges 128 of the 137 rows.
Eight scenes and two reproductions ran at once on 17 cores, for 15 minutes, and then the rush alone. No limit, workload or seed was changed. `next-release` was a debug build from b9c0ac9d both times.

## Three nights were late

We started the first check with `setsid`. Linux shares processors by session, so all twelve jobs got one share beside other builds and tests: 8 to 10 of the 17 cores.
At their limits the nights were at 62% (`nights-of-trade`), 87% (`clock-back.py`), and 36% where 40% was due. All were advancing.

We suspected slower code, and ran `demo` for 16 firms once on each build, side by side:

| | 3e5e08e9 | b9c0ac9d |
|---|--:|--:|
| Elapsed | 36 s | 34 s |
| Processor time | 73 s | 73 s |
| Layers | 19,738 | 18,628 |

We ended that start after seven verdicts, which stand. Nine scenes were cut off with nothing broken. Those, the rest and all reproductions were then played without `setsid`.
On c9880de4 the five nights of `nights-of-trade` took 22 to 95 s of their 240, and the workers reached 40% in 98 s of 240.

## A paused server was hung up

Server 7 logged SIGHUP and ended while its scene had it paused. The checker never sends that signal. It came in the second in which the command ended that had started the check in the background.
We repeated that with two `sleep` processes in such namespaces. When their starting command ended, the paused one died of SIGHUP and the other lived. With the command kept waiting, both lived.
So the cause is how we started the check on this machine. It probably explains [the paused worker that died](check-of-the-promises-with-workers.md#a-paused-worker-died) too, but that build logged no signals.

With the cause known, that scene was played once more, unchanged and with its command waiting, and was kept.

## The new rows

P133 to P137 are new, and no row was changed. Each new check failed on a build from before its fix.

| Scene | Before the fix |
|---|---|
| `paid-invoices-return-after-months` | 3e5e08e9 set off 1,205 where 5 were unpaid. |
| `withdrawals-outgrow-the-quota` | It set off 3,000 where 10 were allowed. |
| `watch-after-one-small-setoff` | It told of a refund without asking. |
| `totals-for-the-auditor-and-the-ledger` | Its statements had no closing line. |
| `workers-that-cannot-be-called` | Before 18ac55d2 a mended worker stayed `Unreachable` after the run, which broke P123. |

The check of P126 had been changed together with the statements, and is as strict as before. It still compares the whole list of entries, which now has exactly one 0.

## Not checked

- No scene judges P15, P96, P110, P119, P120, P128, P129, P132 or P137, nor P118's refusal of later data.
- A row that is kept held in these scenes only. [Known issues](../../docs/known-issues.md) that no scene plays break others.
- Neither page was played, nor `--long`, nor a second seed, nor the new questions about due dates and instalments.

# The check of the promises with workers

Workers, the rule of least waste, the pacemaker and bank statements were new. A model that wrote none of them played [all 89 scenes](../../docs/promise-list.md) on two release builds, with seed 3901. No person checked this.

**No book was lost, and no server gave a wrong result. On the later build a paused worker died, for a cause that we did not find.**
Nothing was played after 311fb475, so not the solver's change in 98bec643.

| Scene | 3bb21717 | 311fb475 |
|---|---|---|
| `four-operators-lose-a-worker`, new | Kept | **Broken**: P78, P123 |
| `book-that-does-not-fit-in-memory` | **Broken**: P85 | Kept, though nothing was mended |
| `two-numbers-and-two-wrong-answers` | **Broken**: P5, P43, P45, by two known issues | **The same** |
| `paid-bills-that-try-to-come-back` | **Broken**: P48, P111 | Kept |
| `bank-statements-and-copied-exports`, new | One story was cut short by a refusal. Played to its end, it **broke** P127 | Kept |
| `stolen-key`, `a-supplier-aims-at-pay-days-and-lengths` | Failed, and kept once ported | Kept |
| `thief-sends-a-false-escrow` | Could not be set | Kept, ported |
| `rush-before-a-cutoff`, 30,000 firms due | Kept, 32,687 in time | Kept, 32,560 in time |
| The other 80 | Kept | Kept |
| The 41 reproductions of the bugs of 07b5525, unchanged | All pass | All pass |

Without the rush, the first playing had 116 runs, 2,722 commands of firms and 1,719 faults. The second had 118, 2,743 and 840.
Up to 14 scenes and five reproductions ran at once, on 11 to 18 of 32 shared cores, at a load of about 40 to 250. No scene missed a night's limit of time. No limit, workload or seed was changed.
The two mended scenes and the thief's also passed on a build between these.

## A paused worker died

At 311fb475 a worker was stopped with SIGSTOP during an attempt, and continued 61 s later, after the run. Half a second after that its process was gone, with nothing in its log. The scene did not yet record how a worker ends, nor when.
Its server had carried on, and the night equalled its rehearsal. `status` truly said that the worker did not answer.

We then paused twelve workers in an attempt for 12 s, and twelve for 61 s. All 24 lived. A silent end suggests a signal, and one from outside on that shared machine is not ruled out. The scene was not played again, and now records the exit code.

**It has since been repeated.** When a process group loses the parent that tied it to its session, and one of its processes is stopped, the kernel sends them all SIGHUP. A real worker that was paused when its starter ended died so, and one that was running lived.
That is how [a paused server ended](the-last-check-of-the-promises.md#a-paused-server-was-hung-up) in a later check, and it fits all that was seen here. That build logged no signals, so this death cannot be proved to be the same. Neither systemd nor `nohup` lets it happen.

## What else broke

- **[A book that does not fit](../bugs/a-large-book-is-copied-whole.md) is open.** At e52517d6 the scene fails too, and worse: the run could not be abandoned in ten tries (P69). At 311fb475 it passed after 183 kills, so its outcome varies.
- Two exports that were written at the same moment both counted, and a paid bill was set off. That is mended.
- `send --add bank.xml` failed with `no_invoices` on a computer that did not yet know the paid e-invoice, which was then set off. That is mended.

## What the new scenes showed

| Scene | Seen on both builds |
|---|---|
| `four-operators-lose-a-worker` | Operators have one to four machines. One worker each is killed, paused, cut off and left without its uplink. That cost four intervals. |
| `nights-with-failing-workers-and-a-liar` | The same operators, with a liar, load, a failing server and up to three failing workers at a time. Both nights were right. They were out after 420 and 626 s, and after 224 and 445 s on the later build. |
| `servers-of-the-last-release` | Servers of f74d5809 are killed in their second run, and upgraded, two without a disk. The old result is unchanged, and the new one equals its rehearsal. |
| `totals-for-the-auditor-and-the-ledger` | The auditor's rows and sums over two runs, and the amounts in camt.053 and OFX, are those that the scene calculates. |

In the first night with the liar at 3bb21717, nine committees failed a check. P80's three assume that the other six operators are sound, and here all six failed in turn, so that scene does not judge the count.

## Ported scenes

Another model read these, and accepted them as equally strict.

- A folder's books no longer have their padding. So the thief puts it back, and `a-supplier-aims-at-pay-days-and-lengths` and `firms-that-choose-nothing` read a book's length at the servers.
- In `stolen-key` the new key must now be told `missing_marks`, and puts its invoices back as the guide says.

## Not checked

P119, P120, P128 (connectors) and P129 (the bound on a night) have no scene, nor has P118's refusal of later data. P72 was played only towards the next release: from f74d5809 all seven must be upgraded together.
Neither page was played, nor the longer histories of `--long`, nor a second seed. The workers' nights were too small for a hop to cross shards.

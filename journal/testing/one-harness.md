# One harness and one judge on real processes

**The problem.** The tests had six ways to start a cooperative and five checkers of promises. A new rule had to be taught to each, and they had drifted.
The test of ten nights accepted any result above zero on a fixed night, where the other checkers demanded 99.99% of the optimum.

| Was | Is |
|---|---|
| The long histories' own founding, starting, killing and pausing of processes | `testing/cluster`, as in every other Rust test on real servers |
| Three ways to compile and preload a shim of the C library | `gridlock_cluster::preloaded` |
| The long histories' own check of agreement, optimum and floor | `check/result.rs`, for both kinds of history |
| The model in the test of ten nights | The same script writes a history, and `promises::check` judges it. It gains the floor, the rehearsal and that bound. |
| The copy of a firm's account in `testing/in-process` | `State::account`, which the server calls too |

That deleted about 690 lines and added about 650, of which many only moved. We had expected more. Most of a harness turned out to be its workload, and every scene had to stay.

**Our first port of the ten nights failed.** Eight runs were optimal but differed from their rehearsals. A firm's program keeps a slot for an invoice that is settled, and the record lacked those.
Slots of no cents can change which of several optima is found. The record must now equal the saved book slot for slot.

**One trap.** The cluster starts any server that is not running. The long histories start all seven each morning, so a server that had crashed by itself would have come back unnoticed.
They therefore still note which servers they stopped, and start only those.

## What stays apart

| | Why |
|---|---|
| The simulator, and `tools/check-promises` | One replays a seed exactly. The other shares no code with the product. |
| `testing/in-process` | It lets the firms' scenes run without seven processes each: see [tests side by side](tests-side-by-side.md). |
| The rest of the long histories' checker | It compares statements with the firms' own accounts and the calendar, which a record of the wire does not have. |
| `runner/tests/runs`: seven runners around a log that is a mutex | Its scenes rewrite or hold back single votes under the real circuit and TLS. The simulator has neither, and a real log takes no such edits. We did not try a port. |

# Simulate the real code, and judge it from outside

4 January 2027.

**The problem.** Real processes give about one schedule of faults a minute, and a failure may never come again. And the authors' tests share the authors' assumptions.

**What we chose, and why.** A seeded simulator runs seven real servers in one thread, at first in about two seconds a seed. It caught seven of eight planted bugs, and found a double vote and a log that stopped for good.
[A checker](the-promise-checker.md) judges real processes by only what firms send and get. Results are scored [against OR-Tools' optimum](economies.md), and never against total debt.

| What lost | Why |
|---|---|
| A model in place of the runner | We had thought that its threads could not be simulated, and [were wrong](the-runner-under-the-simulator.md). |
| [A shim over the C library](one-platform.md) | 330 mostly unsafe lines for one system, and one simulation in a process |
| Simulating behind a Cargo feature | The tests would not run the program that ships. |
| Trusting the client's own results | Its quorums hide one server's wrong answer. |
| [A second queue](tests-side-by-side.md) for tests that only compute | 599 s in one run, where we expected 360 |

**Today** it stands. The economies are made up, but for one small real network. [The checks](../checks/README.md) have the results.

## The trials

- [The simulator](the-simulator.md)
- [The runner under the simulator](the-runner-under-the-simulator.md)
- [One platform under the servers](one-platform.md)
- [Workers in the simulator](workers-in-the-simulator.md)
- [The promise checker](the-promise-checker.md)
- [Adversaries from outside](adversaries-from-outside.md)
- [One harness and one judge on real processes](one-harness.md)
- [Economies, and who says what the optimum is](economies.md)
- [The demo as an instrument](demo.md)
- [Tests side by side](tests-side-by-side.md)

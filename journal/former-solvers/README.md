# A first-order descent, rescued by cells

4 January 2027.

**The problem.** On shares, every pass touches every account, and the number of passes is fixed in advance. So the usual fast methods for a circulation are of no use.

**What we chose, and why.** A primal-dual descent (PDHG) came near the optimum, and pushes then balanced its flow. On a market of 4,000 firms that took 62,252 gates an invoice and 43,647 layers.
A part that did not balance spoilt the night for all, so we added further solves in secret [cells](failures-stay-local.md), and then tolls, pivots and polishes.

| What lost | Why |
|---|---|
| Cycle cancelling | It reached 58 to 80% of the optimum. |
| Alternating ε-relaxation, which we built first | 127,468 gates an invoice, and it cleared nothing of a deep supply chain |
| Screens for chains and giants | 16 of 26 attacks still left honest firms under 5%. |

**Today it is gone.** It had grown to ten mechanisms and 8.2e12 gates, and still had five known kinds of wrong answer. All had one cause: PDHG moves a price one arc an iteration, at one scale.
[Trimming it](trimmed-solver/README.md) made hard economies worse, and [an interior-point method](../interior-point/README.md) replaced it. The ε-relaxation lives on in `until-optimal`.

## The trials

- [The clearing computation of `f74d5809`](the-former-solver.md)
- [The solver, as a circuit](solver.md)
- [The search for a cheaper solver](solver-search.md)
- [Giants, and sparse economies](giants.md)
- [A cheaper descent](cheaper-descent.md)
- [A step for each account, and a scale that waits](adaptive-steps.md)
- [A cheaper settlement](a-cheaper-settlement.md)
- [Failures stay local](failures-stay-local.md)
- [Finding the cells](clustering.md)
- [The cells as they were released](cells-as-they-were.md)
- [Tolls in place of cuts](tolls.md)
- [The schedule: two cuts, and where the minutes go](the-schedule.md)
- [Small cooperatives that lost most of a night](small-cooperatives.md)
- [When the schedule is too short](when-the-schedule-is-too-short.md)
- [Trimming the solver](trimmed-solver/README.md)

Code and data: [`trimmed-solver/`](trimmed-solver/).

# The committee that has wasted least sits

8 January 2027.

**The problem.** Any member can stop or slow the protocol, and nobody can tell who did. We had met each attack with a mechanism of its own, and two liars could still add 36 minutes to a night, by calculation.

**What we chose, and why.** One rule replaced them all. A committee's *waste* is the time that it has sat, less what a timetable allows for the work that it has saved. Liars can neither hide their own nor add to that of the honest five.
The worst plan that a search found added 24% to a later night in the model, and 33% with a set-up as measured. Ties go [by lot](committees-by-lot.md), which cut the mean loss at full size from 572 s to 431.

| What lost | Why |
|---|---|
| A fixed order of the 21 | Two dead servers cost up to 20 failures. |
| [Points of suspicion](committees-and-strikes.md) | One liar spoilt seven committees in a real run. |
| A reserve for each committee | Liars collect twenty. |
| [A rehearsal](no-pace-without-the-honest-five.md) to learn a first night's pace | On rented machines, only 27% of its stretches predicted the night within 5%. |

**Today** it stands. The aim is that liars add 7% and three minutes, and large nights miss it, first nights most of all. See [what failing servers can cost](../../docs/failing-servers.md).

## The trials

- [Committees and strikes](committees-and-strikes.md)
- [Twenty committees](twenty-committees.md)
- [The timetable](the-timetable.md)
- [Nominal time](nominal-time.md)
- [The committee that has wasted least sits](least-waste.md)
- [A takeover must be cheap](cheap-takeovers.md)
- [Why two liars halved a first night's pace](why-liars-halved-the-pace.md)
- [Two changes to the selection, from version 3](selections-from-version-3.md)
- [A floor under every run](a-floor-under-every-run.md)
- [Committees are chosen by their slowest link](the-slowest-link.md)
- [Only the honest five know the pace](no-pace-without-the-honest-five.md)
- [Committees follow each other by lot](committees-by-lot.md)
- [A narrow circuit goes before the saving of books](a-narrow-circuit-goes-first.md)
- [A starved member gives way](a-starved-member-gives-way.md)

Code and data: [`no-pace-without-the-honest-five.patch`](no-pace-without-the-honest-five.patch), [`a-starved-member-gives-way.patch`](a-starved-member-gives-way.patch).

# Two nights on eight connections

10 January 2027.

**The question for real machines.** How long is a full-size night after [the changes to the links](../links/independent-streams.md) and [to the join](../join/at-the-links-rate.md), with a dead disk and a dead machine, and where does its time go?

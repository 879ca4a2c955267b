# An upgrade from f74d5809 that spans a run can part the states

**This is open,** and was found by reading. It has no test, since it needs servers of both releases and two liars.

`f74d5809` drops today's votes for a committee as malformed. Upgraded servers count them, so at the next close the two groups log different fingerprints, and the smaller group stops.

- Votes of up to two servers are dropped at each close and restart. So two liars alone cannot part the states.
- Honest servers vote once five say that they have today's circuit. With five or six upgraded, the others stop, and must be rebuilt from an empty disk.
- Two liars can claim that circuit, so that three upgraded servers vote. If the run is still pending at the next close, the liars side with the two old servers. The three stop, and the log has no quorum.
  Fewer than three upgraded servers do not vote.

Upgrading all seven between two runs avoids it. A fix would hold today's votes back until an amendment, which `f74d5809` understands, says that all are upgraded. No run could then be computed between the upgrade and that amendment. It is not built.

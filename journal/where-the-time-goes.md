# Where a full-size night's time goes

10 January 2027.

**The question for real machines.** How long is a full-size night on today's circuit, with a dead disk and a dead machine, and what do the members do or wait for meanwhile?
One machine cannot say: five members need 40 cores and links of their own. The smallest cluster that answers it has seven servers of 8 cores, and one machine for the firms.

**A second question,** for five more machines. In that night's join a member sends 90 MB/s where bare TCP carries 230, and TCP sends 5% of its bytes twice. Which rule for sending keeps such links full? Emulated links lose nothing in this way.

**Two more,** for the same machines. Does the rush meet its aim at 20 ms, with two servers failing at the peak? And how long is a pilot between cities when each member has cores of its own?

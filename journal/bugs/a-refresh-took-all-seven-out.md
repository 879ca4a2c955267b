# The restarts after a refresh could take all seven out at once

**Fixed.** Found by a model, in the check of the operators' tools. [The restart that clears old seeds](erased-seeds-stay-in-memory.md) caused it.

**How it showed.** With 90 MB of books on very slow disks, fewer than five servers took part for 113 s after a refresh, and a withdrawal hung.

**Cause.** Servers took turns by the clock, and counted a peer that was still starting as one that could stand in.

**Fix.** In its turn a server asks its peers, and restarts only if five say that they save books, and have lately got a vote out. The answer is public already, in the status. Two liars can say no, as they could stay silent. If they say yes, three honest servers can be starting at once.

**Test.** `no_server_can_be_spared_while_two_others_are_catching_up` and the next, in the simulator.

**Cost.** Where a start is slow, the last server clears its memory after about four starts' time.

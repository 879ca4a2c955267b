# Two tests raced for a port, and two had been weakened

**How it showed.** By reading. Two tests took a monitor's port from the range of outgoing connections, let go of it, and had a server bind it later. Any connection of another test could take it meanwhile.
And of the clustering's tests, one had been removed, and one had its dead debts lowered from 20,000 cents to 600. Both pass in their older form.

**The fix.** Monitors get a port from below that range, in a block that the test holds (`free_address`). The removed test is back, and the other runs with both amounts.

**Tests.** `secrets.rs` and `disks.rs` in `bin/gridlock/tests/cooperative`, and `crates/solver/src/clustering/tests.rs`.

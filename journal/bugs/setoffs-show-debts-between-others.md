# A firm's own setoffs show it something of debts between others

**Open, and argued to have no fix.**

**How it shows.** A owes B 90.00, and C owes A 90.00. If A is told of a setoff of 12.34, it knows that exactly so much can flow from B to C. Firms that collude can probe paths in this way.
The specification says that no firm sees anyone else's invoices.

**The cause.** The setoff is the output that the specification asks for, and the largest setoff is a function of the other firms' debts.

**What was tried.** Nothing. Noise would hide it only by giving up the largest setoff. [The threat model](../../docs/threat-model.md) says what a probe can learn, and a probe's setoffs are real.

**The test** is `a_firm_learns_nothing_of_debts_between_others` in `bin/gridlock/tests/cooperative/no_fix.rs`, which is expected to fail.

# A fixed schedule, with a floor under it

5 January 2027.

**The problem.** A solver that stops when it is done tells the servers how hard the night was. One that stops at a fixed time may not be done, and at first such a night cleared nothing.

**What we chose, and why.** By default the schedule follows only the books' public shapes. Every night clears at least what [netting between pairs](the-floor.md) would, and [long rings](long-rings.md) have a step of their own.
A charter may reveal a few bits to [stop once the night is balanced](until-balanced.md), or is proved optimal. Four further blocks [cap that](choosing-and-capping-a-mode.md), which was 3.5 times a fixed run's gates.

| What lost | Why |
|---|---|
| Always netting the pairs first | It keeps only 88.6 to 98.7% of five ordinary optima. |
| Taking the better of the two totals, and nothing else | 3,000 colluders with giant mutual debts left honest firms 19%. We made that mistake twice. |
| A cap of 200 blocks | A chain of 600 colluders cost 120 times the gates, and cleared no cent more. |
| `until-optimal` as the default at month ends | It opened bits that nobody had chosen to reveal. |

**Today** it stands. With the interior-point method, stopping early saves little, since no verdict can come before the descent ends.
[A cap on each account](a-cap-on-accounts.md) ended the known forms of two attacks on the floor, and not the attacks. See [clearing](../../docs/clearing.md).

## The trials

- [A floor under every night](the-floor.md)
- [Long rings](long-rings.md)
- [A cap on what one account sets off in a night](a-cap-on-accounts.md)
- [A bound that tells a good night from a bad one](the-auditors-bound.md)
- [Stopping when the night is balanced](until-balanced.md)
- [Choosing and capping a mode](choosing-and-capping-a-mode.md)

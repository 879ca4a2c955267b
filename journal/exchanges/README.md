# Firms exchange numbers along a secret permutation

4 January 2027.

**The problem.** In every pass of the solver, each firm sends a number to its partners, and no two servers may learn who those are. Done plainly, that takes eleven trips on one link at a time.

**What we chose, and why.** Each of the ten trios applies a permutation of its own, in an order in which only one member changes. A pass then sends 13 bits for each bit that it moves, in five trips.
It is [checked by secret tags](exchange-check.md), to which each hop adds an offset. That costs 430 bits a row to set up, and no traffic for each pass.

| What lost | Why |
|---|---|
| Resharing to the whole next trio | Several bits at each of nine hops, instead of one |
| A check of only input and output, by MACs or tags | Two liars can cancel an error at a guessed row, and so learn that two firms trade. |
| Five copies of a route, with the roles rotated | 13% less on the busiest link, for five times the set-up and memory |
| [Gathers within blocks](permuting-rows.md) | A Beneš network replaced them. |

**Today** it stands. Tables of up to 2¹⁷ rows take [three trips and 15 bits](passes-of-three-trips.md), which cut a pilot's solve from 135,622 trips to 111,863. See [exchange](../../docs/exchange.md).

## The trials

- [The path of an exchange, and keeping the links busy](exchange-path.md)
- [Checking an exchange without leaking it](exchange-check.md)
- [Permuting millions of rows](permuting-rows.md)
- [Exchanges beside the gates](overlap.md)
- [Passes of three trips](passes-of-three-trips.md)
- [Tours in 33 trips](tours-in-33-trips.md)

Code and data: [`passes-of-three-trips.rs`](passes-of-three-trips.rs).

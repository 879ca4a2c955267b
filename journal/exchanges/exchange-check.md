# Checking an exchange without leaking it

**Problem.** A liar can add any error between two hops. Worse, two liars can add an error before the one
hop that they do not know, and remove it at a guessed row afterwards. A check on input and output alone then
passes exactly when the guess is right, and tells them that two firms trade.

The check and its argument are in [docs/exchange.md](../../docs/exchange.md).

## Options

| Check | Verdict |
|---|---|
| Send a MAC along with the data | Leaks as above, and multiplies the traffic of a one-bit exchange |
| `⟨w,x⟩ = ⟨Πw,y⟩` with secret tags | No traffic for each exchange, but leaks as above |
| Compare neighbouring hops under a public coin | Liars know their own errors, and cancel them in their shares of the comparison |
| **Secret tags to which each hop adds a secret offset** | Any error that enters the honest hop meets its offset |

The tags pass through the same hops, so they can be attacked in the same way, and a wrong tag makes the verdict a function
of the data. A random probe that goes the other way, with offsets of its own, checks them.

## What changed when we built it

- **The probe's claim is not opened on its own.** It joins the weighted sum of all other claims. If the tags are wrong it
  is uniform and independent of them, so it hides them. A shuffle thus needs no check of its own.
- **Claims are computed in batches.** One claim costs twelve transposes, twelve inner products and six
  streams of offsets, about 20 ns a row by the kernels' timings, whether it covers one column or many. For a one-column exchange that
  would be several times the cost of moving it. So a member keeps what it held, 12 bits a row for each column, until 64
  columns are together (32 above 8 million rows), and computes the claim while later passes wait for the network.
- **The public permutation is fused into the last hop**, and the output tags are permuted once to match. The
  offsets sit at the entrance of each hop, so they are not affected, and the tags that checked the shuffled
  destinations go on to serve the route.
- **The kings' answers feed AND gates**, and gates feed exchanges. Neither verdict is opened before the hashes
  of both have been compared; see `verified.rs`.

**The price** is 128 columns of traffic for each shuffle or route: 430 bits a row from each member for a route,
destinations included, and 48 bytes a row of memory. Tags of 48 bits would save a quarter of that, and
we kept the margin instead.

## Do the tests have teeth?

`tests/lying_about_exchanges.rs` found no fault in the protocol. So we broke the check in five ways, to
see that it would have.

| Left out | Tests that failed |
|---|---|
| The offsets (which leaves the obvious check) | the right guess of a mate; errors that cancel within a pass |
| The weights of the claims | the same error in two batches |
| The hash of the kings' answers | the two-faced king |
| The probe's claim | errors that cancel within a pass |
| The claims of a forgotten route | three tests |

These liars only alter messages. They do not use their keys to adjust their shares of a claim. The attack on a mate needs no such
adjustment, since the error exists only inside the honest hop. The general case rests on the argument.

They also never wait, and that hid a real break: liars who kept one honest member waiting could fit its share of the verdict to
the others. A second comparison now comes before the opening. See [the review](../checks/protocol-review.md).

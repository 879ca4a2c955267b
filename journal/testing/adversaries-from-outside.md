# Adversaries from outside

**The problem.** The lying server and the privacy test's tap lived inside the product, behind the cargo features `testing` and `liar`: 22
conditional places in 14 files. Cargo unifies features, so `cargo test --workspace` switched them on for everything that it built.
No test ran the program that operators get, and a release build with `--all-targets` would have shipped the code that hands out seeds.

**The options.**

| Option | For | Against |
|---|---|---|
| Keep the features, and build the tests in two steps | Nothing moves | Everything compiles twice, and an audit must still read the hooks |
| A proxy between unchanged processes | The product exports nothing | It needs every server's key to get through mutual TLS, and sees neither openings nor what is sealed |
| A patch file for each lie | The same | Sixteen lies that combine freely, and one build for each mix |
| Middleware: the server and the runner take wrappers for their edges as an argument | One build, and the lies are ordinary code elsewhere | More types are public, and there is a dynamic call for each read from a socket |

We chose middleware, and a planted mistake for the one leak that no wrapper can cause.

**How each hook was replaced.**

| It was | It is |
|---|---|
| Hooks on the peer transport, both handlers, the host and the tasks | `gridlock_server::Middleware` |
| A hook in the run port's decryption | A wrapper of `Session` |
| Hooks on the circuit's messages, and on requests for files | `Middleware::transport` and `Middleware::serve` of the runner |
| A global watcher of openings | A wrapper of `Backend` |
| Hooks where checkpoints and results are written | The host's wrapper reads the files that each vote names |
| The leaks of a book's seeds and of a run's | The wrapper passes the request on as if the server itself had asked |
| The leak of seeds that are dealt twice | The planted mistake `stale-seeds`. The default test shows only that a part sealed twice is reported |

**What was not obvious.** A wrapper of `Backend` misses one kind of opening, since `Member::route` opens a shuffled permutation by calling itself. The
privacy test would have passed with less evidence. `Member::open_route` now returns what it opened, and `route` drops that.

**The check.** Afterwards all 24 tests of the liars' campaign and all 8 of the privacy of whole servers passed at the first try, on an overloaded
machine. With `stale-seeds` planted, the privacy test failed and named a part whose mask was used twice.

**What it costs.** `Member::with_keys` is public, because the committee's privacy test must run twice under the same keys and nothing outside can fix a
member's own random contribution. No product code calls it. The tap no longer notes a checkpoint that was written but never voted for, which happens
only if the attempt ends between the two. The dynamic calls were not measured.

# A third lost key cannot be replaced within a year

**Open, and argued to have no fix.**

**How it shows.** After two replacements of operators, five operators cannot make a third until runs have been closing for a year since the first. And a firm's client that has not heard from the servers for 300 days stops until it is given a fresh charter.

**The cause.** Three former operators and two liars hold five keys of an old charter. To a client that has that charter, they look just like the cooperative with two servers down. The two limits together keep any client from trusting so old a charter.

**What was tried.** [The design of amendments](../../docs/amendments.md#what-is-assumed) chose these limits over a forgery. Without them a firm would have to trust something beside its charter.

**The test** is `five_operators_can_always_give_a_seat_to_a_new_key` in `bin/gridlock/tests/cooperative/no_fix.rs`, which is expected to fail.

# `watch` missed its last chance before an amended cutoff

**Found by** a model that tested the operators' tools on real servers at `aeb6ae80`.

**How it showed.** The schedule was moved an hour on, and the open run kept its cutoff. A firm that had used a quarter of its books was told `too_many_books` just before that, and a paid bill was set off. `clients --send` never had a last chance at all.

**Cause.** It asked the charter's schedule. `clients` gave an interval of 0.

**Fix.** It goes by the cutoff on which three servers agree, and sends if they agree on none for that run. For `clients`, each round in the last hour counts.

**Tests.** `rounds::the_last_chance_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** One more request in a round that is being held up.

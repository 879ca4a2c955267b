# A long chain of colluders costs honest firms a part of their setoffs

**Fixed.** A model found it in [fresh rehearsals of the attacks](../interior-point/a-slower-opening.md#fresh-rehearsals).

**How it showed.** `wrap` of `tools/attacks.py`, a chain of 20,000 colluders, left 1,000 honest firms 84% in draw 3002 on `regions`. On aeb6ae80 that economy leaves them under 99% with 2 of 19 coins, and at worst 97.55%.

**Cause.** The descent has not come to rest along the chain when its steps run out. The chain carries 800 times as much as the honest firms, so a small error in it is a large one for them.

**Fix.** [A longer descent](../interior-point/a-longer-descent.md#the-chain), and [longer steps of prices](../interior-point/longer-steps-and-a-lower-floor.md#long-circles). Those pages have their cost.

**Test.** `a_chain_of_20_000_colluders_leaves_honest_firms_99_per_cent`.

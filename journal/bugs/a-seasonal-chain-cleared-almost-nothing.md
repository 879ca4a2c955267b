# A seasonal chain of small debts cleared almost nothing

**Fixed up to about 10,000 firms in one chain.** A model found it, while it looked for the cause of colluders' wins.

**How it showed.** In a supply chain of 2,000 firms whose harvests are a thousand times its lean months, and in which little is owed back, a night cleared 0% to 11% of the optimum, without a word.

**Cause.** The flows started above what could circulate. The lean stretches filled before the prices sloped, and drained too slowly.

**Fix.** [Each flow starts by its own amount](../interior-point/a-start-that-follows-the-amounts.md), and has more steps to grow. That page has every trial, the cost, and the losses that the fix has let in.

**Tests.** `plugs::so_is_one_of_small_debts` was the known bug. Its neighbours have other scales, and a chain of 8,000.

**Cost.** A pilot's descent has 18% more gates and 21% more layers, and a large night's has two more steps. No format has changed.

# Whole nights with padded books

**The questions.** Each needs more memory or more links than one machine has.

1. How long is a padded full-size night with a dead disk and a dead machine, and what do two liars add to the night after it? Seven machines, and one for the firms.
2. How long is a whole night far apart, on one machine an operator and on four? Five machines, and twenty.
3. Do a month end and a country run to their end on four machines an operator, in what time and memory? Twenty machines each.

Each must equal its rehearsal. The earlier nights were not padded, since `simulate` could not pad. It now has `--usual-slots`.

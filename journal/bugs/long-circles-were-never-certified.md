# A long circle was never certified

10 January 2027. Found by a model, which looked for why `until-optimal` gives up on long chains.

**How it showed.** A ring of 5,000 firms with uneven debts was cleared to the cent, but not certified after four further blocks. The docs blamed the cap on blocks.

**The cause.** A proof needs levels that rise by one along each debt that is partly set off. The certificate cut its guess at them to 12 bits, so it could not begin near the levels of a circle of over about 4,096 debts.

**The fix.** The guess keeps all 16 bits that the prices have. The verdict is worked out afresh from whatever levels there are, so nothing else rests on their width.
That ring is now certified at the first question in five draws of six. The test is `a_ring_of_5000_firms_is_proved_to_be_cleared`.

**Cost.** Four more bits in the certificate's levels, under `until-optimal` alone.

## What remains

The guess is mended by at most 253 passes, and each moves a wrong level on by one firm. So where prices are off by a fraction along a longer chain, rounding them can leave a step that no pass reaches the end of. We infer that this is why
the sixth draw fails, and two chains of 1,000 firms that nearly tie. The result is then optimal, but not certified. `and_is_proved_to_be_the_best` is expected to fail.

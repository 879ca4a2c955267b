# A long circle was never certified

10 January 2027. Found by a model, which looked for why `until-optimal` gives up on long chains.

**How it showed.** A ring of 5,000 firms with uneven debts was cleared to the cent, but not certified after four further blocks. The docs blamed the cap on blocks.

**The cause.** A proof needs levels that rise by one along each debt that is partly set off. The certificate cut its guess at them to 12 bits, so it could not begin near the levels of a circle of over about 4,096 debts.

**A fix that was taken back.** The guess keeps all 16 bits that the prices have. The verdict is worked out afresh from whatever levels there are, so nothing else rests on their width.
That ring was then certified at the first question in five draws of six.

It deletes `LEVEL_BITS` in `crates/solver/src/exact`, and costs four more bits in the certificate's levels, under `until-optimal` alone.

With it two tests failed, since their economies were then certified too: `a_chain_of_colluders_cannot_stretch_a_run_beyond_the_cap` and `a_rehearsal_is_not_called_settled_without_a_bound_or_a_proof`. Each needs an economy that
has no proof, and a second check of that change. Until then the levels have 12 bits, and `a_ring_of_5000_firms_is_proved_to_be_cleared` is expected to fail.

## What remains

With the fix, too, the guess is mended by at most 253 passes, and each moves a wrong level on by one firm. So where prices are off by a fraction along a longer chain, rounding them can leave a step that no pass reaches the end of. We infer that this is why
the sixth draw fails, and two chains of 1,000 firms that nearly tie. The result is then optimal, but not certified. `and_is_proved_to_be_the_best` is expected to fail.

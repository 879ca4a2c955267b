# A cap on what one account sets off in a night

10 January 2027. **It ends the known forms of two attacks, and not the attacks.**

**The problem.** Colluders whose debts [nearly tie with their pairs](../bugs/near-ties-forced-the-floor.md) could make the solver err by more than honest firms clear beyond pair netting.
The run then nets all large pairs of their component first. That cost firms with many such pairs 4%, and [tells the colluders one bit](../bugs/setoffs-show-the-scale.md) about the others' total.
Both had been shown only with accounts above 2⁴⁰ cents, which is 11 billion euros. So we guessed that a cap there would end both.

## What we built

- **No account sets off more than 2⁴⁰ − 1 cents in a night,** which is the largest invoice. The solver gets the lesser of that and the account's sum, so the pairs, the floor, the bound and the certificate all speak of the capped accounts.
  The flow is spread over the invoices as before, by the true sums, and the same final check judges it. The rest stays open for the next night.
- **The weights' unit follows the floor under the slacks.** A weight is room over slack, and has 63 values. With 8 fraction bits, an account at the cap met the greatest weight at a slack of 2⁻¹⁰, where the floor falls to 2⁻¹⁸.
  Each step now has as many fraction bits as leave room for the cap, from 8 down to 0. They no longer depend on the largest book, so a book of millions of slots does not coarsen them.
  By itself, in the descent's model, that cuts the loss of a ring of 20,001 at the cap from 8.6e7 cents to 3.6e7, and that of 100,001 from 1.7e11 to 7.7e8.

The cap is a comparison and a choice on shares, for every account. It opens nothing, and no size or count depends on it. A firm sees in its own setoffs that it has met the cap, which it knew.

**Cost,** counted on a `market` of 2,000 firms: 0.16% more gates together with [the perturbed gains](../interior-point/perturbed-gains.md), and 12 more layers. On a cube, the cap alone has 0.002% more gates and 2 more layers.
We did not narrow the solver's numbers to 40 bits. Its sums take their width from the capacities, so that needs care, and would save gates.

## Does it end them?

100 honest firms owe each other about 100,000 euros both ways, and clear 1.7e8 cents beyond pair netting. The colluders have one cent's debt with them. The figure is what the honest firms keep, against OR-Tools, in one rehearsal each.
A *wide* ring has many firms abreast. Every second gap is of pairs, and in the others each firm owes two. A lower cap is tried by keeping the colluders' accounts under it.

| Colluders | Their number | Cap of 2⁴⁰ alone | **With the weights' new unit** | Cap of 2³² | 2²⁸ |
|---|--:|--:|--:|--:|--:|
| A ring with 128 invoices a debt, which left 95.6% | 1,001 | | Over 99% | | |
| One ring | 20,001 | **95.9%** | 100% | 100% | |
| One ring | 40,001; 60,001 | | 100% at 40,001 | 100% at 60,001 | |
| One ring | 100,001 | | **95.2%** | | |
| 10 rings of 4,001; 40 of 401 | 40,010; 16,040 | | 100% | 100% for 40 | |
| Wide rings: 1,001 by 8; 201 by 40; 4,001 by 3 | 8,008 to 12,003 | | 100% | 100% | |
| Wide rings: 2,001 by 5; 1,001 by 10; 2,501 by 4 | About 10,000 | | 100% | | |
| Wide rings: 501 by 20; 1,001 by 14 | 10,020; 14,014 | | **95.8%; 96.1%** | | |
| Wide rings: 401 by 50; 1,001 by 20; 2,001 by 10 | About 20,000 | | **95.2 to 95.8%** | 100% | 100% |
| A wide ring, 3,001 by 10 | 30,010 | | | **95.8%** | 100% |
| Tubes, dense layers, grids of pairs, random pairs, woven and uneven rings | 1,700 to 22,500 | | 100% | 100% | |

**The probe** asks about smaller sums with fewer firms. Against a lead of 4e6 cents, a wide ring of 4,010 colluders turned the answer, and so did one ring of 20,001. Rings of 1,001 and 4,001 did not, nor did wide rings of 510 and 2,020. Without the cap, 201 were enough.

**At 400,000 firms.** In the descent's model, a ring of 100,001 at the cap loses 7.7e8 cents, and one of 399,001 loses 6.9e10. A full-size `regions` clears 2.7e11, so a plain ring would need more colluders than that cooperative has members.
We rehearsed no attack at that size. A wide ring works by the imbalance that it leaves, which counts 1,024 times, so we expect that some tens of thousands of colluders are enough there too.

**Why no cap can end them.** The choice compares the solver's error on the colluders' debts with the others' lead. A cap makes that error smaller in proportion, but it grows far faster than the number of colluders, and the lead may be as small as it likes.
A cap that was 256 times lower fell to three times as many colluders.

## The choice

| Option | Gains | Costs |
|---|---|---|
| No cap, and a seventh bit for weights. Not built. | Accounts of any size are cleared | Errors still grow with the accounts, which a few hundred colluders can make 2¹⁰ times larger. |
| **2⁴⁰** | The loss takes 10,000 colluders where it took 1,000, and the probe 4,000 where it took 200 | Nothing for any real pair of small firms |
| 2³², or 2²⁸ | The loss takes 30,000 colluders, or more | One invoice of over 43 or 2.7 million would take several nights. In a currency of small units those are common. |
| Cap only the circles, and net pairs whole. Not built. | No two firms are ever left owing each other | Two capacities for every account, and a limit that is harder to state |

What would end both is [still](../bugs/setoffs-show-the-scale.md#with-the-longer-descent) a floor that compares no totals.

**Tests.** `debts_beyond_the_cap_wait_for_later_nights` is new, and `a_gain_of_one_debt_is_found_on_a_circle_of_any_length` has the ring of 100,001. The reference optima, in Rust and in `tools/optimum.py`, now keep to the cap, and every rehearsal in the clearing's tests checks it.
So the tests of tangles beyond 2⁴⁰ cents now show only that those are cleared up to the cap. `so_does_a_wide_ring_of_20_000_colluders` and `nor_if_they_form_a_wide_ring_of_20_000` are expected to fail. `tools/attacks.py` has `long-giant-near-tie` and `wide-near-tie`.

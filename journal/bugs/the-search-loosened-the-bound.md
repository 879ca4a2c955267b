# The search for prices loosened the auditor's bound

10 January 2027. Found by a model, which attacked the descent with dense nets of giant debts.

**How it showed.** Beside 1,500 colluders the bound was 950 times the total, so the audit said that a solved night fell back. `until-balanced` goes by the same bound from its second question on.

**The cause.** The bound came from the prices that a search finds, starting from the descent's. That search sees a flow only to a 512th of its account's capacity, and keeps prices within ±256.
An account of 2³⁹ cents that carries 1e8 is then empty to it, so nothing holds its prices together. If it ends with a gain of one level, its whole capacity counts. We infer this from the formats, and did not trace it.

**The fix.** Any prices give a true bound. So the bound is now also evaluated at the descent's own prices, at their full width, and the lesser counts.
Nothing else is opened: the auditor gets one number as before, and the choice between the two is secret.

| Colluders, and debts of each | Bound over total, before | Now |
|---|--:|--:|
| 500; 6 | 1 | 1 |
| 1,500; 6 | 947 | 1 |
| 1,700; 3, in two draws | 78; 93 | 1; **1.54** |
| 15,000; 6 | About 1,000 | 1 |

**Tests.** `an_audit_does_not_say_that_a_solved_net_fell_back` is new. `so_does_a_dense_one_of_15_000_colluders` has its audit again, which it had lost to this bug.

**Cost.** A second evaluation, in nights with an auditor and in the later questions of `until-balanced`. A night without either is unchanged.

## What remains

The descent's prices are only good enough for its flow. If rounding them gives one giant account a gain that it should not have, both bounds are loose, as in one draw above.
An audit still reports that as a fall-back, and cannot tell it from a night that lost as much.

# A small night with a few giant invoices falls short

**Fixed.** A model found it by checking recorded histories of 16 firms on real servers against OR-Tools.

**How it showed.** Of 194 invoices, 17 were over 10 million euros. Nights fell up to 487,065 euros short, which is 1.1e-5. A rehearsal with `--seed 13` loses 143,991 euros.

**Cause.** The descent of up to 16 firms has 14 steps. Giant accounts take four to grow, and the other ten do not bring them to their bounds.

**Fix.** [More steps](../interior-point/a-longer-descent.md#the-small-night), and for nights of over 16 firms [a lower floor under the slacks](../interior-point/longer-steps-and-a-lower-floor.md#giants). Those pages have their cost.

**Test.** `a_small_night_with_a_few_giants_comes_within_a_ten_millionth`, and `so_do_larger_nights_with_about_one_giant_a_firm`.

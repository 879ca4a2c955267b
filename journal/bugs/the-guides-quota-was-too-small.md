# The quota that the guide gave was too small

**Fixed.** Found by a model that tested the operators' tools of aeb6ae80.

**How it showed.** Seven of eight firms with just that quota had their first book refused.

**Cause.** The guide forgot that partners are padded too, and that each side is rounded up to a multiple of 4.

**Fix.** [The guide](../../docs/enrol-a-firm.md#quotas) has the right formula. The padding stays, since it hides a book's size.

**Test.** `the_guides_quota_is_enough` compares the formula with what books count for.

# The giver of a notice can change a number's letters

**How it shows.** A notice still verifies with another number that has the same tag. Firms, amounts and dates cannot be changed.

**Cause.** The servers know a number only by its tag, which has 24 bits of its digits and 39 of hash. Finding a second number takes minutes on a graphics card.

**Open.** Servers can attest only what is in a slot, so the fix is a wider reference in every slot and in the join. That was not tried. The other firm's statement has the true number.

**Test,** expected to fail: `the_giver_of_a_notice_cannot_change_a_numbers_letters`.

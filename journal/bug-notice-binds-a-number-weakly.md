# The giver of a notice could change a number's letters

**How it showed.** A notice still verified with another number that had the same tag. Firms, amounts and dates could not be changed.

**Cause.** The servers know a number only by its tag, which had 24 bits of its digits and 39 of hash. Finding a second number took minutes on a graphics card.

**Fix, in part.** The digits were there to order an account, and [the client now does that alone](bug-order-beyond-64-invoices.md). So all 63 bits are a hash. A second text for a given number takes 2⁶³ tries, or years on a
graphics card, divided by the number of invoices of which any would do. Numbers beyond 2²⁴ no longer wrap round in the order, either.

**Still open.** Whoever issues an invoice can first look for two numbers with one tag, and use one of them. That takes 2³² tries, and took us five minutes of a processor. Both then have a long random part, and their digits
need no longer agree. The other firm's statement has the true number. Servers can attest only what is in a slot, so the fix is a fourth word in every slot and in the join. That was not tried.

**Tests.** `the_giver_of_a_notice_cannot_change_a_numbers_letters`. Expected to fail: `the_giver_of_a_notice_cannot_change_a_number_that_it_chose_for_that`.

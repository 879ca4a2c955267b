# Lists and invitations lacked held-back invoices

**Found by** a model that followed the manual on real servers at `aeb6ae80`.

**How it showed.** A credit held a bill back. `compare` told each firm that only one of them had it, and `invite` wrote "we owe you EUR 100.00" for a debt of 5,090.00.

**Cause.** Both took what the book offers for what is owed.

**Fix.** `Firm::owed` gives each invoice's line and each account's unallocated credits. Withdrawn invoices stay out, since they may be paid or disputed.

**Tests.** `standing::a_list_and_an_invitation_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** A list also shows the partner the sum of the credits with it. Older lists still open.

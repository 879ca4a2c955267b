# Three things that operators were not told

**Fixed.** Found by a review of the operator's tools, by reading, and then shown on real servers.

| How it showed | Cause | Fix |
|---|---|---|
| `GridlockRunFull` did not fire when books were refused because no room was spare | They were counted with those over a firm's own quota | A refused book that is within all that its firm is allowed counts as `run_full` |
| An amendment undid an address that operators had corrected in their own copies, and showed them no such change | It sets all terms, and was compared only with the last enacted ones | Each signer is also shown what it undoes in its own copy, and the guide says to enact a correction |
| `charter abandon` failed with "try again later", and took effect when the servers returned | Servers keep what five operators have signed, and nobody can take that back | Any proposal that too few confirm says that it may still take effect |

**The tests** are `a_book_for_which_no_room_is_spare_counts_for_the_alert`, `a_signer_is_shown_that_an_amendment_lacks_a_correction_in_its_copy` and `operators_are_told_that_a_proposal_which_too_few_confirmed_may_take_effect`.

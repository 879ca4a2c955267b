# `charter amend` enacted nothing from a copy with corrected addresses

**How it showed.** Found by a review of the operator's tools, on real servers at `15c3f5e`. Operators corrected three addresses in their own copy, as the guide allows, and then amended the charter so that firms would learn them. They were told that these terms were in force already. No firm could save.

**Cause.** The new terms were compared with the operator's own copy, and not with those that were enacted.

**Fix.** They are compared with the last amendment, and signers are shown the differences from that. Before the first amendment no copy says which addresses were corrected, so the proposal is always made.

**Test.** `corrected_addresses_can_be_enacted_and_an_old_copy_undoes_nothing`.

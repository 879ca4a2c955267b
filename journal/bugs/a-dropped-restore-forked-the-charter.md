# A restore that was dropped forked the charter

**Found by** a model, testing 63808975, and by another in a review.

**How it showed.** In three ways.

- Three operators signed a restore, gave it up, and cleared another night. Two others signed the old file later. The five honest servers left their log for good, and every later backup was refused.
- With no liar: four signed, the fifth had a later backup, and they made a new proposal. A sixth signed the first and started. A firm that asked then kept the wrong restoration, and after the next amendment could not withdraw a paid bill.
- Five restored with a charter from before an operator's replacement, which two running servers knew. The former operator served again, and a firm never heard of the restore.

**Cause.** Five operators' signatures were a restoration's certificate, whenever they came together. Charters were compared by their numbers of amendments, in five places. `restore` asked no running server for amendments.

**Fix.** [Only the restored log certifies a restoration](../sealing/one-successor-of-a-charter.md), and operators keep a pledge. `Charter::compare` is the one comparison. `restore` first follows the amendments of running servers.

Beside that, `restore` now passes over a damaged backup if another is intact, takes a sixth signature, and opens the proposal's file before it sets any data aside. A server whose proposal was replaced sets that data aside by itself.

**Tests.** `a_proposal_that_was_given_up_or_replaced_is_dead` on seven servers, and `two_liars_cannot_have_rival_restorations_certified` in `testing/models`.

**Cost.** The five start twice. `restore.json` has a new form, so all signers need this release.

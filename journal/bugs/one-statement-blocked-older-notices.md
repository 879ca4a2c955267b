# One statement that could not be attested cost all earlier ones their notices

**Found by** a model, testing 63808975.

**How it showed.** Server 7 missed runs 2 and 3, and the refresh. Later servers 1 and 2 were down. A firm that fetched only then got no notice of run 1, although all five servers that were up had its root.

**Cause.** `Firm::fetch_attestations` went from the newest run down, and returned at the first error. Run 2 had four signatures, one refusal and two silences, so it timed out at every command.

**Fix.** It goes on, and gives the first error at the end. After a failure it asks for eight runs at once, since each missed run would otherwise add a timeout to every command. Before one it asks singly as ever, so that reading other statements takes nothing of the half second for the last two signatures.

**Test.** `a_statement_that_cannot_be_attested_costs_no_earlier_one_its_notice`.

**Cost.** While such statements are there, a command waits out one timeout for the first, and one for every eight more.

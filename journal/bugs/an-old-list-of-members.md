# A new member was called an outsider

**How it showed.** In the check of the promises, `check` said "no member has the id" of a firm that had just joined, while too few servers were in reach. The invoice was still sent.

**The cause.** When the list of members could not be brought up to date, the import went by the list in the firm's folder, and did not say so.

**The fix.** That warning is given only by a list that has just been fetched.

**The test.** `nobody_is_called_an_outsider_by_a_list_of_members_that_may_be_old`, in `bin/gridlock/tests/cooperative/taking_part.rs`.

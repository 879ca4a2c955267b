# A firm received more than its own setoffs

**Found by** a model that listed the promises.

**How it showed.** The specification says that a firm receives only its own invoices' setoff amounts. By default every member was also given the list of members, and was warned of a partner that is not on it.

**Cause.** The list was added on purpose, to [catch mistakes early](../reading-files/catching-mistakes-early.md). It later became [a choice of the charter](../charter/safer-defaults.md), but stayed the default.

**Fix.** Servers give the list only if the charter says `hides_members = false`. [Reasons](../offers/reasons.md) were off by default already. Without the list, `invite` leaves out the partners with whom the firm has had a setoff.
We first had `gridlock local` write that term. Another model reviewed the fix and wanted one default, so that takes `--gives-members`.

| Option | |
|---|---|
| Write `hides_members = true` into new charters | Existing ones would go on giving the list, and programs of `f74d5809` cannot read the term. |
| Change the default with version 3 | The leak would last until an amendment. Nothing needs servers to agree on it. |
| Let a firm test single ids, obliviously | Ids are easy to guess, and each answer is more than a setoff. |
| **A charter without the term hides the list** | |

**Why it is safe.** Less is given out, and nothing in the log or the state changes. A client still asks whenever it reads files, so no request depends on them.
While a cooperative is half upgraded, the old servers give the list to whoever asks. An old program takes whichever answer three servers share. A new one ignores a list that its charter hides, and leaves the file alone.

**Cost.** By default a mistyped id gets no warning unless its check digit is wrong, and `invite` may rank members. A program of `aeb6ae80` that has an old list warns wrongly of later members, unless the charter says `hides_members = true`.
Nobody can take back a list that was given.

**Tests.** `a_firm_receives_nothing_but_its_own_setoffs`, `a_charter_can_keep_from_firms_who_else_is_a_member` and `without_a_list_a_setoff_shows_that_a_partner_is_a_member`.

# A firm receives more than its own setoffs

**Open.**

**How it shows.** The specification says that a firm receives only its own invoices' setoff amounts. Every member is also given the list of members, and is warned of a partner that is not on it.
If the charter and the other firm agree, it is also told why an invoice did not match.

**The cause.** Both were added on purpose, to [catch mistakes early](catching-mistakes-early.md) and to give [reasons](reasons.md). Neither shows an invoice between other firms. Reasons are off by default, and the list is on.

**What was tried.** The list is now [a choice of the charter](safer-defaults.md). Without it a mistyped id goes unnoticed, and its invoices are never set off, so it stays the default.

**The test** is `a_firm_receives_nothing_but_its_own_setoffs` in `bin/gridlock/tests/cooperative/no_fix.rs`, which is expected to fail.

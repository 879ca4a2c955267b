# An operator signed and submitted a proposal before seeing it

**How it showed.** Two operators passed on a file named `close-run-1.json`, which held a suspension with their two signatures. The guide's one command signed it, submitted it and only then showed it. The firm was suspended.

**The cause.** Only enrolments and new keys were compared with what the signer meant.

**The fix.** For every other kind, `charter sign` shows a code, which is 160 bits of the digest that would be signed. It signs only if it is given that code as `--shown`.

**Test.** `a_suspended_firm_has_no_setoffs_…` in `bin/gridlock/tests/cooperative/suspension.rs` tries it without a code, and with that of another proposal.

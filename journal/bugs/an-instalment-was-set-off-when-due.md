# An instalment was set off on the day before it was due

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** Of two instalments, one was due 29 days ago and one tomorrow. The bill counted as long overdue, and tomorrow's 500 was set off.

**Cause.** The earliest due date was sent.

**Fix.** An item has all its dates. The one nearest to today is sent, of those that are not past by the firm's drop-out days.

**Cost.** Every call asks for the firm's choices, which is one more fetch. Asking only if there are instalments would show that to the servers.

**Test.** `test_an_overdue_instalment_does_not_hide_one_that_is_due_tomorrow`, in `bin/gridlock-firm/tests/ledgers`.

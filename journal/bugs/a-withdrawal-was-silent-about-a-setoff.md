# A withdrawal was silent about a setoff

**Found by** a model that followed the manual on real servers at `aeb6ae80`.

**How it showed.** After the close, `withdraw` said "Withdrew 1 invoice" and "Saved". The closed run set off 300.00 of that bill. A published setoff was not mentioned either.

**Cause.** The command reported only a count.

**Fix.** `withdraw` and `pay-day` name each unbooked setoff of their invoices, and each closed run whose book offered them. Every sending, `status` and `clients` name the closed runs and those to book.

**Tests.** `standing::a_withdrawal_or_a_pay_day_names_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** While a run is in progress its book is opened once or twice more.

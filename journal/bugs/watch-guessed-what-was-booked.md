# `watch` took a payment for a booked setoff

**How it showed.** Of 1,000.00, 500.00 was set off and 500.00 was paid. Neither firm had booked the statement. Both ran `watch`, and 500.00 was set off again.

**Cause.** `watch` tried every answer to "what is booked?" and took the one with the fewest doubts. Both firms see the same payments, so both guessed alike.

**Fix.** A better ranking cannot help: if every invoice of a statement changes by just its setoff, the amounts are the same either way. So `watch` no longer guesses. Each invoice keeps the basis that a person last gave it,
and later setoffs are subtracted. An error can then only lower an offer. Where the amounts speak against that basis the invoice is held back, the rest is saved, and the firm is told.

**Test.** `twice::watch_does_not_take_a_payment_for_a_booked_setoff` in `bin/gridlock/tests/cooperative`.

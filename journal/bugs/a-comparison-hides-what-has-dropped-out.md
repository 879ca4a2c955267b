# A comparison was silent on a bill that had dropped out

**Found by** a model, by using the page of `aeb6ae80` in Chromium against seven servers.

**How it showed.** Both firms were told that they agree, and the creditor's statement then said "not found".

**Cause.** A list has all that is owed, and did not say what of that is on offer.

**Fix.** It marks what has dropped out or is held back, without the reason. The comparison names each such invoice of either firm. `agreed` still counts equal numbers and amounts, as programs expect.

**Test.** In `tools/browser-test`, `files.test.js`: "a comparison says that a bill has dropped out at the other firm".

**Cost.** A partner who is given the list learns which of its invoices are not on offer.

# A withdrawal on the page was for one side only

**Found by** a model, in the check of the pages at `7eb82344`.

**How it showed.** A file of bills was sent as receivables, and one was withdrawn. Once the side was corrected, that bill was on offer.

**Cause.** The command marks a number on both sides, and the page marked only its row.

**Fix.** A withdrawal or a pay day names both sides, unless the other has an invoice or a pay day of its own. The rules mark all that is named if any of it is listed.
Sending the command's own form would be simpler, but that is rejected if another computer has since listed the other side. An undo lifts only its own row, since the other mark may be one that a person gave.

**Test.** In `tools/browser-test`, `lasting.test.js`: "a withdrawal outlasts the correction of its side" and "a withdrawal leaves an invoice of the other side with its number alone".

**Cost.** As by command, a later invoice with that firm and number on the other side is held back until one undo. Each click reads the sheet once more.

# A reload showed an unsaved withdrawal as saved

**Found.** A model found it, as a tester of the pages of aeb6ae80, with a script that drove a browser against seven servers.

**How it showed.** After F5 during a sending that hung, the page said "Saved for run 1", without the bill. The firm ended `ui`, and 1,000.00 was set off.

**Cause.** `is_unsaved` was false during a sending, and only the tab that had begun it asked for its progress.

**Fix.** Every tab asks for one standing, which has the queue's state and the progress, and needs no network.

**Test.** In `tools/browser-test`, `outages.test.js`: "a reload does not show an unsaved withdrawal as saved".

**Cost.** One local request a second.

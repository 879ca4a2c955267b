# A reload hid that a sending was refused

**Found.** A model found it, as a tester of the pages of aeb6ae80, with a script that drove a browser against seven servers.

**How it showed.** After F5 during a sending that was then refused for its date, the file stood beside "Saved". The bill that it lacked was set off.

**Cause.** The outcome was only in memory, where no loading page looked. So was word of a stranger's book or a dropped change.

**Fix.** A refusal is news in the folder. The bar shows news until the firm says that it has read it. A refusal that is still the last outcome also goes when files are sent again.

**Test.** In `tools/browser-test`, `outages.test.js`: "a reload does not hide that a sending was refused, and nor does a later success".

**Cost.** A press for each piece of news.

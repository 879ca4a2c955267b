# The standalone page could not be built

**How it showed.** Found by a review of the fixes to the firm's programs. `tools/build-page` failed to compile at `5f5ce6f`.

**Cause.** `b42ea8a` had every edit lock a file against `watch`, and the library has such locks only on a disk.

**Fix.** In a browser an edit takes no such lock, since no `watch` shares its files.

**Tests.** `tools/build-page` and `tools/browser-test/from-disk.js`, outside CI. CI builds nothing for the browser, so run both after a change to the firm's programs.

# A power cut could empty a charter that had just been updated

**Fixed.** Found by the model that wrote [the fix for unsynced names](a-repeated-write-of-seeds-did-not-sync.md), which looked for the same mistake elsewhere. It was shown only on a model of a disk.

**How it showed.** `charter update` and `charter amend` replace a copy of the charter, which may be a server's own. After a power cut that file could be empty, and the server would not start until it was given another copy.

**Cause.** The new file took the old one's name without being synced.

**Fix.** The file is synced before the rename, and its folder after it.

**Test.** `a_copy_that_was_brought_up_to_date_survives_a_power_cut` fails without that.

A review read it, and amended and updated copies beside real servers, with and without a folder in the path, but cut no power. It held.

# `charter show` hid the limits

**Found by** a model that followed the manual on real servers at `aeb6ae80`.

**How it showed.** A charter with no padding, no refresh and two kept statements was shown like the default one. Nothing said that firms cannot join in a browser without `page_sha256`.

**Cause.** The text named only some terms.

**Fix.** It lists every limit and the schedule by their names in the file, and says if no page is vouched for. `assemble` prints the same.

**Tests.** `an_operator_is_shown_every_limit_…` in `bin/gridlock/src/charter/founding.rs`.

**Cost.** A dozen more lines.

# `check` passed what `send` refused

**Found by** a model that followed the manual on real servers at `aeb6ae80`.

**How it showed.** `check` passed an export that was 40 days old, and counted a withdrawn bill as one to send.

**Cause.** It ran the importer, and not the sheet's rules.

**Fix.** It takes the options of `send`, makes the same change, and applies it after the queue without storing it (`Firm::preview`). Two things are said and do not fail. One is a missing `--booked-through`, since the guide has always given that to `send` alone. The other is a book over the quota, since only the servers know whether they have spare room.

**Tests.** `options::check_refuses_…`, `options::check_names_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** `check` also applies the files and lays a book out.

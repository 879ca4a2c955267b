# A sending that met `watch` was forgotten

**Fixed.** A review of the clients showed it on real processes at `c01a30e`.

**How it showed.** A person sent a book without a paid bill while `watch` was saving. That failed with `in_use`, but `status` then said that nothing was unsaved, and the bill was set off.

**Cause.** Files were noted as given and not yet listed only if no server could be reached. Any other failure counted as their refusal.

**Fix.** They stay noted after `in_use` too, so `status` and `watch` ask for them again. Until they are sent, the earlier book stands.

**The test** is `files_that_met_another_command_are_still_asked_for`.

Another review saw it fail without the fix, and paused `watch` under its lock on real processes: the fix held, [unless `watch` was listing a new export](an-earlier-export-makes-good-a-sending.md).

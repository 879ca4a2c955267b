# The manager's report raised false alarms, and missed true ones

**Found by** models' tests of the operators' tools and of the pages at `aeb6ae80`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "No book is saved" while three servers were copying, or awaited an upgrade. `status` said so too. | Only `Serving` counted, and every pause was taken for one of the log | Both ask `saves_books`. A status has no field for the kind of pause, and a new one would keep released programs from reading it, so that goes by the reason's last words. | `servers_that_copy_or_await_an_upgrade_still_save_books`, and `report.test.js` |
| A cutoff was three days past, without a word | It was never read | Three servers' word counts after ten minutes | `a_missed_cutoff_is_told`, and the same |
| An outage cost a minute for each kept run, and the page did not say why its totals were gone | Each audit had the full timeout | The first that times out ends the fetching, and the page names those that are missing | `it_tells_of_missing_audits_and_waits_for_only_one`, and the same |
| An abandoned first run was not shown | Only gaps between nights counted | So does one before the first, while no night can have been forgotten | `report.test.js` |
| An abandoned run was a blank row | Its word was outside the table | It is in a cell | The same |
| "100.00% of 0 rows matched" | None of none counted as all | The figure is left out | The same |
| Two servers were down, and only a table said so | | The top says it | The same |

**Cost.** None.

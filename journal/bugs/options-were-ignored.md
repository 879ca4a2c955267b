# Options were ignored, and looking at the padding erased it

**Found by** a model that followed the manual on real servers at `aeb6ae80`.

**How it showed.** `send --booked-through 1` without files said "Saved" and changed nothing. A row `Gridlock run 0` overrode that option without a word. An empty export was refused although the option said that all was booked. `padding` alone stored the defaults. With `--json`, a bad argument printed no JSON. `pay-day` took the year 2072 in silence.

**Cause.** Each command read only the options that its own path needed.

**Fix.** An option for files is refused without files, as is an `--id` or `--currency` of `invite` that the folder contradicts. A lower row still counts, since the export may be from before the booking: the book is saved, and the command fails and names the row. An empty export is taken with a booked run. `padding` alone shows. A bad argument has the code `usage`.

We first refused a pay day over a year ahead. That broke a test which means one, as a firm may for a bill that it will not pay by bank. So it is obeyed and pointed out.

**Tests.** `options::` in `bin/gridlock-firm/tests/scenes`, and `a_bad_argument_…` in `standalone.rs`.

**Cost.** A script that gave such an option without files, or reset its padding with `padding` alone, must change.

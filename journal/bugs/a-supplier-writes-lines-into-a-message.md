# A supplier wrote whole lines into a message

**How it showed.** An e-invoice whose amount held line breaks put whole lines into the input of `--notify`: a false setoff, or `~! command`, which some versions of `mail` run. A partner's list put escape sequences on
the terminal. A file's name could do both.

**Cause.** Output was cleaned only as it was printed, where a supplier's line break cannot be told from the program's own. Errors were not cleaned at all.

**Fix.** Every cell, value, sheet's name and text of a partner's list is put on one line as it is read, and a file's name wherever it is shown. That also takes out the marks that reverse text. Errors are cleaned like
other output, and `--json` escapes the control characters that JSON would allow.

**Tests.** `nothing_from_another_firm_steers_the_terminal_or_writes_a_line_of_a_message`. The fuzzers of the importers check every finding and name.

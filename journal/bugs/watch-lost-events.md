# `watch` lost a setoff in Python, or a warning when it was killed

**How it showed.** Found by a review of the firm's programs. Two runs had setoffs, and a Python loop over `firm.watch()` ended at the first. No later loop was told of the second.
And if `watch` was killed just after a save, `--notify` never heard that an invoice was held back.

**Cause.** Both times `watch` noted a thing as done too early: a setoff when it was in the pipe, and a sending before its warnings were stored.

**Fix.** For the module, the program leaves each event in `outbox/` in the firm's folder before it prints it. The module removes a setoff only when the loop asks for the next event ([other events once they are given](an-old-saving-was-told-again.md)). The program does not wait for that, since servers would see how long a setoff took to book.
A sending is noted after its warnings are stored, so a kill in between has the files sent again.

**Tests.** `python/test_watch.py` in `bin/gridlock-firm`. `watching::events_stay_in_the_outbox_…` and `watching::a_warning_is_told_although_…` in `bin/gridlock/tests/cooperative`.

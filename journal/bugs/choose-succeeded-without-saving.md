# `choose` succeeded without saving

**Found by** a model that tested the firm's commands on real servers at `aeb6ae80`.

**How it showed.** In a new folder, with three servers paused, `choose --drop-out-days 14` succeeded. The old book stood, and `status` showed nothing unsaved.

**Cause.** A failed fetch was taken for a firm without a book.

**Fix.** It fails unless five servers say that there is no book, or the firm is not enrolled. A waiting choice counts as unsaved once a book is known.

**Tests.** `standing::a_choice_in_a_new_folder_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** Before its first book, a firm needs the servers for `choose` to succeed. The choice is kept either way.

# `watch` sent a withdrawn invoice again

**How it showed.** A person withdrew a paid bill. The ledger or the folder of e-invoices still had it, and when any file next changed, `watch` saved it again without a word.

**Cause.** `watch` takes the files for the whole book, and nothing remembered the withdrawal.

**Fix.** The folder's `withdrawn.json` keeps what a person withdrew there, and what left the list when a newer book was taken over. `watch` leaves those out and says so, until a person sends them again.

**Test.** `watch_does_not_send_again_what_a_person_has_withdrawn_on_either_computer`.

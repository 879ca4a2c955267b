# `watch` sent a withdrawn invoice again

**How it showed.** A person withdrew a paid bill. The ledger or the folder of e-invoices still had it, and when any file next changed, `watch` saved it again without a word.

**Cause.** `watch` takes the files for the whole book, and nothing remembered the withdrawal.

**Fix.** The folder keeps what a person withdrew there, and what left the list when a newer book was taken over. `watch` leaves those out and says so, until a person sends them again.

**Lost with the folder.** A review of the firms' programs found at `640f95c` that after `recover` into a new folder, `watch` sent the withdrawn bill from the nightly export, and it was set off.
Now each book's backup carries the withdrawals, [as it does the pay days](a-bad-file-costs-a-pay-day.md).

A firm that only adds files gathers them without end, so they give way first: the backup then names only their firms and sides. `watch` adds no invoice of those until a person has sent a whole list [with an invoice of that firm and side](a-whole-sending-forgets-withdrawals.md).
If even that has no room, or the book is under an earlier key, the folder asks about old invoices as that page says, and with its limits.

**Tests.** `watch_does_not_send_again_what_a_person_has_withdrawn_on_either_computer` and `watch_in_a_new_folder_does_not_send_again_what_was_withdrawn`.

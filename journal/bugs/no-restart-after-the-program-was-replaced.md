# Servers could not restart once their program had been replaced

**How it showed.** Found by a review of the operator's tools, on real servers at `15c3f5e`. A newer package was installed, which restarts nothing, and an address was amended. All seven servers exited where they should have restarted themselves.

**Cause.** A server executed its own path again, and that named a deleted file.

**Fix.** It then executes `/proc/self/exe`, and so stays on its release until its operator restarts it.

**Test.** `servers_restart_after_their_program_was_replaced_and_one_that_moved_finds_its_address_on_a_new_disk`.

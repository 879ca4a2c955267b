# `status` said "saved" after a sending that had failed on an error

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** The new export lacked a paid bill, which stayed on offer. And a folder whose last e-invoice was credited failed with `no_invoices`.

**Cause.** Files that never reached the queue left no trace.

**Fix.** The folder notes them, if they are newer than its last export, until others are taken. Files whose invoices are all taken back are sent.

**Test.** `a_firm_is_not_saved_after_files_with_an_error_until_others_have_been_taken` and `a_credit_note_for_the_last_einvoice_is_saved`.

**Cost.** None.

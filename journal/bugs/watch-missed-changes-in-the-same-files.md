# `watch` missed a change that left its files as it had sent them

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** A person sent the watched folder with a new bill, which was paid and removed before the next round. Or the firm corrected what a status means. `watch` sent nothing, `status` said that all was saved, and the bill was set off.

**Cause.** `watch` compared the files only with those of its own last sending, and a sending by hand hid them from `status`.

**Fix.** Each sending by hand notes the watched files as they are then, and any later difference is a change. So is any change of the settings.

**Test.** `a_bill_that_was_sent_by_hand_and_has_gone_again_between_two_rounds_is_taken_out` and `watch_reads_an_export_again_when_an_answer_is_corrected`.

**Cost.** A sending by hand reads the watched files too, and each change of the settings costs a book.

# `watch` missed a bill that another computer had sent from its folder

**Found by** a model, in the check of the firm's rules.

**How it showed.** A file came, was sent from a laptop, and left as paid between two rounds. Its bill stayed on offer.

**Cause.** Both rounds saw the same files.

**Fix.** A round also sends if a watched folder's own time has changed, unless a person has sent files from this computer since. That depends on no file's contents.
We first sent only if the fetch had also shown another computer's book. That reads files after the fetch, where the pause would show their kind, so it was dropped.

**Test.** `a_bill_that_another_computer_has_sent_and_has_gone_again_between_two_rounds_is_taken_out`.

**Cost.** A temporary file in the folder causes one sending. A file system that keeps no times for folders gains nothing.

# An interrupted demo left a folder that the next refused

**How it showed.** After Ctrl-C in the first tenth of a second of `gridlock demo --dir night`, the next demo refused that folder, and advised `server recover`.

**The cause.** A demo knew an earlier one's folder by its charter and its file `progress`, which are written last.

**The fix.** A demo marks its folder before it erases or founds anything, and the next one clears what it finds beside that mark. Servers' folders without a mark are still refused.
A demo without `--dir` that is killed in that moment, or by `SIGHUP`, still cannot remove its temporary folder, which holds up nothing.

**The test.** `a_demo_that_was_stopped_while_founding_leaves_a_folder_that_the_next_can_use`, in `bin/gridlock/tests/cooperative/demo.rs`.

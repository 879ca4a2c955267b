# A repeated cash command was told to repeat itself

**How it showed.** Found by a model, testing 63808975. `cash pay-in 600` was killed once its change was queued. The repeat succeeded, and said that an earlier change was dropped: "Repeat it, if you still mean it". Doing so gave 1,200.00.

**Cause.** The cash change of a failed command is always dropped. Nothing saw that the change behind it was its repeat.

**Fix.** A cash change takes the place of equal ones in the queue. It is written first, so a kill leaves at least one. If the first was saved unheard, the second changes nothing, since both name the totals that they want.

**Test.** `cash::a_command_that_is_repeated_is_not_told_to_repeat_itself`.

**Cost.** A cash command reads the queue once more. If another sending has dropped the first change and failed before it could say so, the repeat still shows that advice.

# Four things that operators and managers were told wrongly

2027-01-10. A model found the first on real servers, and the others by reading.

**"It then resumes by itself."** Seven operators copied their servers in turn, and all put their copies back. Six found their disks old and waited to be [readmitted](../log/amnesia.md), which takes five voters. They said `catching up` for ever.
Such a server now says what it waits for while the log stands still. If three say so, `gridlock status` says `Stopped`, and what to do. Two liars cannot make three, and with an honest third the log does stand still.
For three disks the advice is the guide's. For more we do not advise `--vote-at-once` on several: it sets their books aside, and each is a faulty voter.

**"No book is saved."** A manager who reached four servers read that, although all seven might be serving. In a real pause each server that answers says so within five seconds. So the report and the status state it only if three do, and otherwise say that this computer may be cut off.
The headline still calls a run paused. Waiting those five seconds for certainty would slow every report during a failure.

**A night's minutes** were the median of as few as three figures, so two liars chose them if only one or two honest servers had timed the night. A server that filled a gap from three peers then repeated the lie as its own.
The third lowest and the third highest figure have an honest one between them. With five figures that is the median's range. With fewer the two must now be within 30 s, or no minutes are shown. Demanding five would lose the minutes of each night in which three servers restarted.
The other figures come from the log, so three servers must tell them alike.

**Two commands that updated one copy of the charter** shared a `.partial` file. One could rename the other's half-written file into place, and the other then failed. Each now has a file of its own.

**Tests.** `servers_that_nobody_can_readmit_say_so_and_what_to_do`, `a_manager_who_reaches_only_four_servers_…`, `two_liars_can_neither_invent_a_night_nor_change_one` and `commands_that_write_one_copy_at_once_…`.

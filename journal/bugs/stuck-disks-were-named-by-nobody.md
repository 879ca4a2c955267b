# Two stuck disks held up a run, and the status named neither

**Fixed.** A model that checked the operators' tools gave the lead.

**How it showed.** Two members' disks took no write. Their committee was given up after 30 s with no suspect, and both still said `serving`.

**Cause.** The others can name one member that does not attest, but not two. And a server reported only writes that had failed.

**Fix.** While a run is in progress, a server that has been storing one checkpoint or result for over 15 s says so in its status.

**Test.** `two_members_whose_disks_are_stuck_say_so_and_no_other_does`, in the simulator.

**Cost.** None. The 30 s stay: they are the timetable's reserve, which lets a disk be slow for a moment.

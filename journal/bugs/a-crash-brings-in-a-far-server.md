# One crash cost twenty committees if it brought in a farther server

**Found** by a model, in a test of runs under faults.

**How it showed.** One of five near servers died in a run, so every committee that was left had a server 20 ms away. The rest of the night took 403 s and 23 committees.

**Cause.** The timetable went by the fourth best round trip at the start of the run, which still counted the dead server's.

**Fix.** It goes by the fourth best among the servers that are present in the attempt. With two faulty servers, absent or lying, four sound peers are present, so liars cannot raise that. The crash then cost one committee, and the rest took 169 s.
The worst round trip among the members would have let a liar set the pace.

**Test.** `the_link_of_a_server_that_is_gone_does_not_count`.

**Cost.** None without a fault.

**Once the crashed server was back,** the near pace held again, but the rules weighed its crash above distance and tried other far committees first. [From version 3](../committees/selections-from-version-3.md) the near five go first after one far committee has been late.
The test is `the_near_five_sit_again_once_a_crashed_one_is_back_and_a_far_committee_is_late`. Liars gain one committee by it.

# A narrow circuit goes before the saving of books

2027-01-10.

## The problem

`a_partition_in_the_middle_of_publication_and_then_two_crashes` missed its 300 s on a starved host. And on one core beside 20 busy loops, the scene `an-office-books-and-pays-under-faults` was at 24% after its 240 s.

**Our guess was wrong.** We blamed changes of committee and the work that they lose. On one core beside four loops the test failed with two committees, and 279 of 290 s were work that was kept. Without any fault the scene still reached only 47%. The nights were simply slow:

| Measured on 0.3.0 | |
|---|---|
| A night of 20 firms | 19,000 layers, of under 1 KB each |
| A layer in the test, on two quiet cores | 11 to 18 ms, and 217 s for the first night |
| The circuit's threads there | ran for 36% of a core, and stood in the kernel's queue for 238% |
| The log, the store and the firms' calls | 90% of a core |
| A layer on the crowded cores | 45 to 60 ms, so a step took 10 to 17 s, which is longer than the gaps between faults |

Each layer wakes a thread of all five members, and each wake-up queues behind the threads that save books. Two things added to that. The watchdog read a file for each thread ten times a second, to measure the crowding, and so used more processor time than the circuit.
And six times a step, `move_words` handed a few hundred words to the shared pool and waited for it.

## The options

Single tries of the scene with one seed, in the development build but for the first, on a machine whose other cores were busy. The seed gives the same faults, but each waits until the servers have recovered from the last.

| Option | A layer, ms | The night | Half of the saves, s |
|---|--:|---|--:|
| 0.3.0 | 45 | 24% after 240 s, 16 committees, 28% of the time kept | 1 to 3 |
| Nice −10 alone | 14 | 68% after 240 s, 9 committees | 2 to 9 |
| With time slices of 0.1 ms, which take `unsafe` | 8.3 | | 1 to 9 |
| Nice −20 alone, and with those slices | 6.6 and 5.1 | | 2 to 13 |
| **Nice −10, one look a second, and no hand-over** | | **108 s, 5 committees, 78% kept** | 1 to 8 |
| The same with −15 | | 103 s | 1 to 10 |
| The same with −20 | | 58 s, but a restarted server took 45 s to catch up | 1 to 20 |

The last two changes were not measured apart. In the test, flights on near links gained nothing, nor did short slices without priority.

Not tried: lowering the priority of all other threads, which needs no privilege but cannot be undone, and loses to other programs. And sealing within a step, which means cutting the solver's stages or replaying their messages. With short layers a step fits between two faults again.

## The rule

A member raises the priority of an attempt's threads if the run's estimate has at most 4 KiB a layer, which is about a thousand invoices. Wider layers could keep processors from the saves for long. The estimate follows from public shapes.

**Cost.** Where processors are short, saves take about three times as long during such a night. A liar in the committee who floods its links gets that priority too, for the thread that reads them.

## What is left

- It takes `CAP_SYS_NICE` or `RLIMIT_NICE`, which the unit grants. It does not help against a hypervisor, or against another control group.
- The test's relays run in the test's own process, at the usual priority, and every trip waits for them. **So that test has hardly gained.** On two cores beside two busy loops its nights took 225 and 188 s before, and 205 and 161 s after. On one core beside two, a layer still takes 26 ms, which is too long for its limit.
- The timetable still counts at most 3 ms of processor time a layer, so [slowness that all share](../bugs/crowded-hosts-were-taken-for-slow-servers.md) can change the committee. That cost 4% of the failed night above.

**Tests.** `a_narrow_circuit_has_the_highest_priority_that_the_system_allows`, which shows something only where the system allows it, and the fault test and the scene, which are unchanged.

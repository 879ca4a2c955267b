# The view of whole servers

The problem: the committee's privacy test hands each coalition the keys that it *should* have. It shows that the messages are safe if
the keys are, and says nothing of who really gets them. But keys move in four places that it never runs: intake, the repair of books,
the dealing of seeds, and the repair of checkpoints. `crates/liar/tests/privacy` runs them, on seven real processes.

## How to compare two views

| Option | For | Against |
|---|---|---|
| The committee's game: fix the coalition's keys, and draw the others anew | Finds a bias in any message | A night for each of 21 pairs. And attempts' ids and checkpoints follow from clocks, so two nights do not line up |
| Statistics on the raw traffic | Knows nothing of the protocol | All of it looks random even to a pair that has every key |
| Relays that hold the servers' keys | No taps | They would have to speak every protocol, and would not see what is opened |
| **Taps, and a test that knows every seed** | One night serves all pairs, and "who had this seed" is exact | About ten lines in the servers, behind the feature for tests |

So a pair's keys are not assumed but **found**: every seed and every contribution to a key is searched for in all that each server
decrypted and stored. The pair then takes off each blob every mask whose seed either ever had. What is left must not be the secret,
must not be under a mask that is on anything else, and must not tell two economies apart. Neither must anything that the circuit opened.

Nothing in the test knows the committee's pattern of messages. It requires only that, in a run without checkpoints, each member gets as
many messages of each step and length from each sender in both economies.

## The script

Only five servers are up at each roll call, which fixes the committees. A member is killed once the other four have vouched for a
checkpoint, and another once they have vouched for the result. Those are the moments at which a careless design would use a mask twice,
since the next committee seals the same things again. A kill at a random time almost never hits them.

## What it found

No leak. Each of three worlds has 60 to 85 MB of views and 70 to 90 sealed values. In five goes, across changes to the committee, the best clue of any pair scored 3.2 to 4.1 standard deviations, where 8 is
proof. Each of the 35 trios reads the books and the statements. Three planted bugs are found: either repair handing over all its seeds, and an attempt
dealing the last one's seeds again.

One wrong guess: we required every server to have *heard* its seeds on the run port. Server 1 never does, for as the first holder of all its seeds it deals them itself.

It takes about three minutes of CPU. On a machine with two to ten times as many busy threads as cores, that was 63 to 94 s.

## What it cannot see

Timing; the sizes of the log's messages, which follow from batching; a seed that leaks in another encoding than its own bytes; and
a bias within the committee's messages, which is the other test's part. No real bug is planted in the openings: the test shows only that
two worlds with equal outcomes of the sort would be noticed.

# Slow disks beside two liars made a sending time out

**Fixed for liars who cast no votes.** Found by a model that compared the fault tests' limits with the client's.

**How it showed.** Two honest disks suddenly sync in 1.5 s, and two liars witness votes at once but cast none. The next save took 85 s, and a client gives up at 60.

**Cause.** The three quick servers measure quick laps, so their timeout is 0.6 s. They voted for a block, timed out, and voted to skip it. When the slow votes came, the block could no longer become final.
The slow servers, whose timeout was 16 to 24 s, waited all of it in views that the quick ones had given up. Backoff ended this only after nine views.

**Fix.** The pacemaker looks at who has voted in the view.

1. A server that has voted for the block does not vote to skip before five servers have cast some vote in that view. It waits at most twelve times what its slowest peer takes to witness a vote, and at most 20 s. It then waits as long again, up to one timeout, so that the library can count the fifth vote.
2. A server gives up at once when three peers have voted to skip, and had not voted for the block.

## The argument

*Safety* does not depend on when a server votes to skip. No message, entry or stored byte changes, so servers of aeb6ae80 can sit beside these.

*Every view still ends.* The wait is bounded, and a server that has not voted for the block never waits.

*Two liars gain little by the first rule.* No view ends without five votes. If five honest servers are up, each casts one within its usual timeout, whatever the liars do. A lying leader that shows its block to only some delays their votes to skip until the others' have come, and as long again: by calculation about two laps.
A third fault, or a lost vote, lets them hold one view for 20 s longer, if they also witness slowly.

*Nor by the second.* An honest server that has voted to skip does not vote for the block. The other four are too few, so the block could pass only by the vote of a liar among the three, who may withhold it anyway.

Another model reviewed this argument and the code.

## Measured

In the simulator, with syncs of 1.5 s at one or two of the five honest servers, on five seeds:

| | The first save |
|---|---|
| Before, on one seed | 85 s |
| The first rule alone | 12 to 66 s. The worst are those in which the slow servers lead next |
| Both | 12 to 26 s |

**Not built:** raising the timeout to the length of a view that was lost. A lost view lasts as long as the longest honest timeout, so two liars who lead in turn could hand a long one from server to server for ever.

**Not tried:** liars who send votes to some quick servers only. They can take the first rule away, and backoff then works as before.

**Tests.** `a_sending_survives_two_slow_disks_beside_two_liars_who_cast_no_votes` was expected to fail, and passes unchanged. `so_it_does_whoever_leads_when_the_disks_become_slow` is new.

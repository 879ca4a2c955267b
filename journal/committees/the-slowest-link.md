# Committees are chosen by their slowest link

2027-01-10

**The problem.** Between cities a night is mostly trips, and a layer that all five are told waits for the slowest of their ten links. The log knew only which servers are *far*:
half as far again as usual, by the word of three others. That finds an outlier, but says nothing where round trips are spread evenly.

**The rule.** As a run begins, each server logs its six round trips. A link counts as the longer of its two ends' reports. Of committees with the same waste and the same evidence against them, the one with the quickest slowest link sits.
Those within a sixteenth and 1 ms of the best are equal, and so are all below 8 ms. It holds from the charter's version 4.

| The chosen committee's slowest round trip, in ms | Seven random points of a square, 2 to 30 ms apart | Each link drawn from 10 to 30 ms |
|---|--:|--:|
| Any committee | 27.7 | 28.2 |
| Leaving out far servers, as before | 23.4 | 28.0 |
| Equal within an eighth and 2 ms | 21.9 | 27.3 |
| **Equal within a sixteenth and 1 ms** | **21.1** | **26.1** |
| The best, with no turns among equals | 20.7 | 25.2 |

These are means over 2,000 drawn geographies, and no night was timed. So the rule takes 7 to 10% off each trip that waits for the slowest link.

## What liars can do

1. **They cannot touch a link between honest servers,** since a report speaks only of its author's links. So the honest five are never ranked by a lie.
2. **They cannot come nearer** to an honest server, whose own report counts if it is longer. Two liars can hide the one link between them. Their committee is then slower than it seems, which they could make it anyway, and the timetable judges that.
3. **They can seem far,** by a report or by answering late. That counts only against committees that hold them, as `Starved` does.
4. **It only breaks ties.** Waste and all evidence come first, so no committee sits again because of it, and the bound of twenty stands. On one uneven geography with true reports, the search of all moves still finds three committees for one liar. Run once, it also found five for two who quarrel.
5. **They cannot hasten a selection.** A link that nobody has reported counts as quick, so the log waits its second for those two servers. By changing their reports they can use up that second, and no more.

A flood can make an honest link seem long, as it could make a server seem far. Each server reports its shortest measurement of five minutes.

**The price.** Equal committees take turns, so that some night the honest five set the pace for the timetable. Between cities, fewer are now equal. Liars in the nearest five can stay at a first night's pace for good,
as they already could where two servers are far. Within a region nothing changes.

Round trips between servers are no secret, and depend on no book.

## Not taken

| Option | Why |
|---|---|
| The shorter of the two reports, which is less noisy | A far liar could pass for near |
| Servers swap their figures outside the log, and vote `Far` for the best pair to leave out | It needs no new entry, but after a crash the log would not know the next best five |
| A link to a server that has not answered counts as endless | The measurement may be half a minute old, so a server that has just restarted would stand by |

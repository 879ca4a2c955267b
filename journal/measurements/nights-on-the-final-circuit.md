# Nights on the final circuit

10 January 2027.

**The questions for real machines.** Seven full-size servers do not fit on one machine with cores and links of their own.

1. How long is a full-size night in one region, with a dead disk and a dead machine? Seven machines, and one for the firms.
2. What do two liars add to it? Seven more, since each night takes about an hour.
3. How long is it at 20 ms and 1 Gbit/s, with four machines an operator and a worker lost? Twenty-eight.
4. One machine an operator [misses the specification's 40 minutes](where-the-time-goes.md). Do four meet it in one region, with a dead disk and a worker lost? The same twenty-eight. No worker has yet failed at full size.
5. How long is a pilot between cities? Seven small machines.

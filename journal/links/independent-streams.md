# Independent streams

10 January 2027.

**The questions for real machines.** Five members need 40 cores and links of their own, so one machine cannot answer them.

1. Bare TCP carries more in four streams of rounds than in one. Is it their connections or their independence that counts, and does a real iteration gain as much? Five machines of 8 cores.
2. Why do the join and the splitting send at under half of the links' rate? The same, or five more.
3. How long is a full-size night afterwards, with a dead disk and a dead machine? Seven, and one for the firms.

# A first full-size night on workers

**The question.** On one computer, shards only share its cores and its memory. So only separate machines can say whether four are 2.4 times as fast as one, how much memory each needs, and what they then wait for.
Five operators with four machines each are the fewest that can answer it. We ask before the circuit is final, so that what we find can still be mended.

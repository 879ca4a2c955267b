# A cheaper settlement

## The problem

The settlement took 642 s of a 26-minute run. A round moves at most one amount for each firm, yet every one of 11 million accounts paid for 19-bit
arithmetic: a request, an addition, a comparison, a clamp and a sum. A late tide was also one step of up to two minutes, all of which a failure threw away.

| `gridlock rehearse`, market at 400,000 firms | ANDs an invoice | Products | Layers |
|---|---|---|---|
| Before | 40,700 | 40,700 | 32,078 |
| Now | 23,636 | 44,710 | 20,377 |

We aimed at 22,000 and 18,000, and **missed both**. The schedule has the same 230 rounds and 860 flood passes. All of the gain is in what one of them costs.
At 40,000 firms this design took the layers from 30,629 to 26,403, exchanges that run beside the gates to 21,689, and a better order within the round to 20,257.

## What we chose

A XOR of ANDs costs the traffic of one. So reading one of eight is as cheap as its output, and only *writing* to every account is dear.

| Change | Gates an account, by our count |
|---|---|
| The firm reads the room of its one chosen arc, and does the clamping | 3 for the read, and 9 for all of the firm's arithmetic |
| It sends the amount along **all** its arcs, unmasked. One bit says which arc means it. | The exchange alone, 34 |
| The receiver accepts one offer in each rack of eight, so that its sum starts from racks | 9 with the handshake, in place of 34 |
| Writes to the rooms wait in a list for up to eight rounds, and a read looks through the list | 3 in place of 20 |
| An arc's mate gets its new room only when the tide ends | Nothing in a round, 160 a tide |
| A flood's arc picks from what it heard in earlier passes, and keeps no counter | 1 in place of up to 8. Its history is also its neighbour's label. |
| Rooms of 20 bits but amounts of 17, in place of 19 and 18 | A bit of room costs less than a third of a bit of amount |

A round is about 80 gates an account, and was 145. Over half of that is now the exchange. The first downhill arc is found by a prefix OR, in half the
layers of a token that goes up and down a tree. Excesses are cut to 27 bits, because a tree of ripple adders is as deep as its result is wide.

A step of a large run is now one flood or at most eight rounds. A small run does a whole tide in a step. Both pass through the vault at the same places, so the
result cannot depend on where steps end.

## What it costs in rounds

Nothing that we can measure. These figures are from an integer plaintext model of the circuit, with each firm's accounts in random order. They give the round in which the last firm
balanced, of 230; a quarter to spare is 172.

| Economy | Runs | Before: mean, worst | Now | Mean loss before | Now |
|---|---|---|---|---|---|
| circle, 40,000 firms | 32 seeds, 3 orders | 146, 224 | 139, 186 | 3.6e-4 | 3.5e-4 |
| the same, after the descent of 2e59a66 | 32 seeds, 2 orders | 138, 189 | 142, 221 | 3.9e-4 | 3.9e-4 |
| deep, 40,000 | 8 seeds, 3 orders | 86, 147 | 86, 141 | 1.7e-5 | 7e-6 |
| regions, 40,000 and 400,000 | 2, 3 orders | 58, 84 | 57, 70 | 7e-7 | 6e-7 |
| sarafu | 2 orders | 46, 47 | 57, 61 | 1.0e-6 | 1.1e-6 |
| market with a ring of 20 or 50 giant invoices | 2, 3 orders | 176, 252 | 167, 255 | 3.5e-3 | 2.5e-3 |

**Both designs fall short on some circles.** Of the 96 runs now, 2 had less than a quarter to spare and 3 lost over 1e-3 (at worst 1.1e-3). One ring in six
did not balance, before and now. In the one slow circle that we traced, the nearest matches left a small remainder on the far side of the ring, three times over.

Small cooperatives feel the racks a little. Of 553 small graphs, many of them very sparse, the mean balance came half a round to one round later, and one graph of under 80 firms
went from round 67 of 68 to round 70. Two of the 24 largest had needed 128 rounds of 108 all along. So we lengthened the schedule of 68 rounds to 80. From 64 firms up, all now have the full one.

## Tried, and no better

Mean balance on 16 to 32 circles, against about 140. Differences under 5 are noise.

| Idea | Outcome |
|---|---|
| A working set: one account in four, matched by width, from round 27 on | Many circles and 7 deeps in 8 never balance, however we ranked the accounts and however often we chose afresh. Keeping half still fails. |
| Amounts with four bits of mantissa | 194. Every merge of two lumps leaves a new remainder. |
| Amounts of 16, 15 or 14 bits | 146, 154, 177 |
| Each arc used once in a tide, so that rooms need no writes | 168, and sarafu 124 against 60 |
| Payables and receivables in turn, to halve the exchange | 204, and deep 167 against 92, for the same layers a round |
| The same, lifting a firm whose way lies on the other side | 273 |
| One lift a round | 149, for 13% fewer gates a round. Lifting by 2 or 4: 159, 165. |
| Choosing the widest arc, or one wide enough | 148, 142 |
| Pushing along up to eight arcs at once | 144. It does help deep (59 against 86), which has rounds to spare. |
| Racks of four | 139, for dearer reads and sums |
| Counting a loss even where the gain could still be had, to save an exchange | 142, but sarafu lost up to twice as much |
| Floods of 712 or 592 passes in all | 144, 160. Longer floods gained nothing. |
| Four fewer early tides | 4% fewer gates, but at least 4 circles in 96 had less than a quarter to spare, and the worst took 224 |
| Weight 8 throughout | The worst loss falls from 1.4e-3 to 9e-4, but it takes 231 rounds |

We only estimated several hops a round along a secret permutation of the firms. It might halve the gates of the last 132 rounds, but it needs a new route, and so an
opening, every few rounds.

## Wrong guesses

- The working set looked the largest gain by far, since after 50 rounds only some dozens of firms are out of balance. We did not trace its failures; presumably each of those firms needs its own particular arcs at the end.
- We expected wider or more arcs to cure `circle`. But most lumps move whole in every round. Its rounds go on distance.
- We expected refused offers and frozen reverse rooms to cost a tenth more rounds, and planned to buy them back. They cost none.
- We put the lift's bit at the front of the table of amounts. By our count that made the amounts' lowest bits, which the adders need first, wait for the labels.

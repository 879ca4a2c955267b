# Passes of three trips

10 January 2027.

## The problem

An iteration of the descent has six passes, one after another, and each took five trips: each of the three shares changed hands three times, and the return took two more.
Once two layers of gates share a trip, that is about half of what a small night waits for.

## Options

| Pass | Trips | Bits sent for one | Verdict |
|---|--:|--:|---|
| Each leaver hands its share to the joiner | 5 | 13 | Kept for long tables |
| The last holders skip the king | 4 | 15 | A prototype, which took the pilot from 118,889 trips to 114,007. At full size it saved 54,000 trips for 370 GB. |
| One share carries the data, and two masks travel ahead | 2, and the layer before it cannot share a trip | 15 | Only modelled. Masks must leave before their program begins, and see below. |
| **A leaver hands its share to any member of the next trio** | **3** | **15** | Chosen up to 2¹⁷ rows |
| The same, with the return to any trio | 4 | 13.4 | Not built. It would suit long tables. |

The idea is that the joiner need not be the heir. If the leaver sends to a stayer, the joiner's share is nothing but a pad, and it can take that through its hops at once.
So the masks need not travel ahead: they begin where they are needed. The pads stay as they were, and so do the shares at each hop, on which the check rests.

## Wrong guesses

- We first had masks begin in the middle of the path and travel both ways. That also gives three trips, but needs a new argument. Choosing the heir does the same with the old one.
- We expected three trips at 13 bits. That exists in one direction, but a route's inverse visits the same trios backwards. No member knows more than six hops, so the first leaver's share needs two more holders
  for the other nine. Of the 18,144 orders that allow this forward, none allows it backward. Sending the last share to the whole last trio, which applies the last hop itself, takes one hop off each end.
- The same count rules out the pass of two trips in both directions: its data must cover nine hops with two holders, from either end.

## The path

Up to renaming the members, there are 1,592 paths on which neighbours differ in one member. On 908 some heirs give three trips both ways, with no link carrying two hand-overs to lone heirs. We took the one with the least load on the
busiest member, and then in the busiest round. Forward every member sends 3 bits and receives 3, and backward at most 4. [The search](passes-of-three-trips.rs) takes half a second.

The limit of 2¹⁷ rows was not tuned. There a batch of eight columns takes 10 ms at 100 Mbit/s, about as long as a trip, and beyond it the long path's even load and its return to the lanes' own trios matter more.

## What it gave

By itself, the solve of 2,000 firms counts **111,863 trips for 135,622**, and 3,347 MB a member for 3,238. Over the first 40 steps the logical clock waited 2,391 trips, for 2,283 counted.

The rank test finds a last hand-over that lacks its pad with the joiner. It did not find one without the pad with the king: on this path an earlier pad happens to cover for that. We keep all three, so that the argument needs no path.

## How wide a batch is

A short pass costs mostly its messages and the wake-ups of its threads. A batch had eight columns, so a tour's set-up was 18 passes of 4 KB each. Now a batch may have up to 64 columns within 64 KiB.
Beside gates, its first column waits only so many layers for the others. The solve of 2,000 firms, with told gates and the short descent, beside its 301 set-ups:

| A column waits at most | Passes | Trips | MB a member |
|---|--:|--:|--:|
| Eight columns, whenever they come | 14,320 | 35,259 | 2,497 |
| 0 layers | 44,564 | 34,448 | 2,414 |
| 1 | 24,484 | 34,516 | 2,451 |
| 3 | 14,246 | 34,994 | 2,472 |
| 5 | 11,072 | 35,352 | 2,484 |
| 7 | 9,180 | 35,578 | 2,495 |

We took 4. A tour's set-up is now 3 passes. We had expected narrow batches to save more trips, but most short tables come out of shallow adders, all columns at once.

Two more changes gave next to nothing, and were dropped: sending the first layer after a pass straight to its trio (65 trips), and letting a program have 48 exchanges for 12 (none).

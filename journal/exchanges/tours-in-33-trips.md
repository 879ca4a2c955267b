# Tours in 33 trips

10 January 2027.

## The problem

A tour opens twice: the shuffled places, and then the successors' names. Each opening stopped the circuit for a whole check of 13 trips, and the passes between them could not share layers with
anything. The pilot of 2,000 firms spent 14,000 trips on its descent's tours, 69 each. Passes of three trips made that 50.

## Options

| Way | Trips a tour | Verdict |
|---|--:|---|
| Open behind a mark, while the iterations go on | 0, estimated | Not built. A mend's stage would have to outlive its step, with a route and an opening that no checkpoint holds. |
| One more, public stop, so that one rule gives every successor | 42 | It needs no gate between the openings, but changes the number of rows, and a third of the tests. |
| **The last stop names no successor** | **42** | The same for less code. The first stop is the one that nobody names. |
| **And the gates' check begins before the routes are set up** | **33** | Chosen |
| And the names travel in the places' own shuffle | 30, estimated | Not built: it needs another operation of the backend. |

Only one gate lay between the openings: it gave the walk's last stop the name of its first, to close a ring that was then cut at the same place. Without it the second check is that of the passes alone, which takes five trips.
The table that is opened has a zero where that name was, and either table follows from the other.

By themselves the two changes take the solve of 2,000 firms from 111,863 trips to 109,179. The table's figures are added up from the model's constants.
With the short descent some 140 tours are left, so opening them behind a mark could still save about 4,000 trips.

Before the first opening come three passes and the passes' check, which is about as long as the gates' check. The lanes now hand in their batches first, so both run side by side.

# The journal

The journal says why Gridlock is as it is, what else we tried, and what we got wrong. A page's figures are those of the commit at the time, and [the manual](../README.md#the-manual) describes today's product.
Models wrote the project, and made every review and check. None is a person's.

## Decisions

Each has one page with the problem, the choice, what lost, and whether it still stands. Its folder holds the trials and their code. The date, in 2027, is when it was first recorded.

| Area | Decision | Date | Today |
|---|---|---|---|
| The cooperative | [Seven store, five compute](five-of-seven/README.md) | 4 January | Stands |
| | [Secrets are stored as a public blob and 21 seeds](sealing/README.md) | 4 January | Stands |
| | [A charter pins the servers, and three operators enrol a firm](charter/README.md) | 4 January | Stands, and can now be amended |
| The computation | [The circuit is a recorded graph](circuit/README.md) | 4 January | Stands |
| | [Match invoices by a shuffle and a sort, and clear accounts](join/README.md) | 4 January | Stands |
| | [A first-order descent, rescued by cells](former-solvers/README.md) | 4 January | **Replaced** on 8 January |
| | [An interior-point method on a spanning tree](interior-point/README.md) | 8 January | Stands |
| | [Sweeps balance the flow, and splitting insures it](settlement/README.md) | 5 January | Stands |
| | [A fixed schedule, with a floor under it](guarantees/README.md) | 5 January | Stands |
| The engine | [Firms exchange numbers along a secret permutation](exchanges/README.md) | 4 January | Stands |
| | [Spend bytes to save trips](trips/README.md) | 10 January | Stands |
| | [One send queue for each peer, most urgent first](links/README.md) | 5 January | Stands, with other pacing and several connections |
| | [An operator may be several machines](shards/README.md) | 8 January | Stands, and misses its aim |
| Runs and servers | [The committee that has wasted least sits](committees/README.md) | 8 January | Stands, and misses its aim |
| | [Sealed checkpoints, and publication through the log](checkpoints/README.md) | 4 January | Stands |
| | [The log is Simplex, from a library](log/README.md) | 4 January | Stands |
| | [Five servers store a book, and then the log admits it](saving/README.md) | 4 January | Stands |
| | [Each value is stored in the lowest version that holds it](releases/README.md) | 5 January | Stands |
| Firms | [A firm offers only what it has said is open](offers/README.md) | 10 January | Stands |
| | [A reader asks rather than guesses](reading-files/README.md) | 4 January | Stands |
| | [One client, in a program and in a page](firms-programs/README.md) | 5 January | Stands |
| Tests | [Simulate the real code, and judge it from outside](testing/README.md) | 4 January | Stands |

## Records

| Folder | Contents |
|---|---|
| [Measurements](measurements/README.md) | Whole nights, profiles and floors |
| [Checks](checks/README.md) | Checks of the promises, reviews and attacks |
| [Bugs](bugs/README.md) | How each showed, its cause, its fix and its test |

## Adding a page

Put a trial into its decision's folder with its date, and list it on that decision's page. If it overturns the decision, say so there and in the table above. Only a new key decision gets a new folder.

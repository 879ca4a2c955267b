# A full-size night of 1d011711

It took 40.2 minutes on seven machines in one region, with one member killed and another wiped. We later found that [the links carry less](../links/keeping-the-links-busy.md) than the 375 MB/s below.

## Conditions

Each server had a virtual machine with 8 AMD EPYC cores and 32 GiB, on shared hosts. Round trips took 2 to 3 ms, and links gave about 375 MB/s, through tunnels on the same cores. Such machines differ by a tenth or more from hour to hour.

The invoices were [a `market`](../../docs/economies.md) with a fresh seed and the least padding. The default padding adds 2.4% to the gates. All firms really sent their books and fetched their statements.
The code was `1d011711`, but for a few commits around it.

## The night

| Measured | |
|---|---|
| The result | The same file as `gridlock rehearse --seed`, and 8 cents short of our plaintext solver's optimum |
| The forecast before the cutoff | 40.5 minutes and 12.4 GiB |
| Peak memory | 11.5 GiB |
| Most sent by a server | 317 GB |
| Each of the two failures | A new committee sat after 3 and 4 s. With its set-up, they cost about 22 and 26 s. |
| Committees replaced without a failure | 0 |
| Rebuilding the wiped server, beside the run | 92 s |

| Phase | Seconds | Gates, billions | Layers |
|---|--:|--:|--:|
| Reading and joining the books | 191 | 141 | 4,946 |
| Descent | 1,345 | 1,251 | 62,538 |
| Sweeps | 176 | 108 | 8,911 |
| Splitting | 523 | 304 | 15,068 |
| Pairs and rings | 35 | 26 | 1,306 |
| Distribution and final check | 53 | 36 | 1,888 |

**Its floors,** calculated, are 14 minutes for 305 GB at 375 MB/s, 2 for the trips, and 14 for the processor time that a member used. So it took [almost three times the largest](the-floor-of-a-night.md).
With 20 ms and 1 Gbit/s, the bytes alone would take 41 minutes.

## Other measurements

| | Result | Method |
|---|---|---|
| [Four machines an operator](../../docs/shards.md) | No faster than one, with about half the memory each | [The first minutes of two full-size nights](a-first-night-on-workers.md) |
| A pilot of 2,000 firms | 57 to 62 s, and 57 to 64 s for `d092e5a` | `demo` on 32 cores, in turn, three times each |
| Rehearsing the full-size night | 4 minutes | Once, on 8 cores |
| Saving 399,000 books | 65 s, and 99% each within 0.8 s | Before that night, 4,096 at a time on shared connections |

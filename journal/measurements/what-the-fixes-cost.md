# What the fixes since aeb6ae80 cost

Each pair of commits ran in turn, three times, on a machine of 32 cores that ran nothing else. All seven servers were on it.

| A night of 2,000 firms | Seconds | At `aeb6ae80` |
|---|---|---|
| `1ef7c369`, before the new circuit: `tools/bench 2000 market 90127` | 57.4, 59.8, 64.4 | 59.2, 61.2, 62.1 |
| `3b6a5d90`, with it: seed 90231 | 83.8, 87.4, 92.0 | 57.4, 57.5, 59.4 |

The second cleared the same sum as `aeb6ae80`, with 55% more gates, 62% more layers and 57% more bytes. Memory stayed at 1 GB a server.

| A burst of 18,951 books | `3b6a5d90` | At `aeb6ae80` |
|---|---|---|
| Seconds for all | 2.5, 2.7, 2.9 | 2.8, 3.0, 3.2 |
| Milliseconds for the slowest | 301, 325, 344 | 353, 373, 391 |

That is `simulate --steps enrol,send` on a `market` of 20,000 firms, 200,000 invoices and seed 90232. It does not include the pauses of the firm's own program, which [have grown](../bugs/notify-command-stopped-watch.md).

| Beside two liars | `1861d63b` | At `aeb6ae80` |
|---|---|---|
| Seconds for a night of 1,000 firms | 79.7, 88.4, 90.0 | 55.3, 59.1, 63.3 |
| Milliseconds for the median save | 410, 451, 455 | 421, 425, 479 |
| Seconds for the slowest save | 1.14, 1.20, 1.20 | 1.15, 1.22, 1.22 |

Those are the adversary's benches `faults --firms 1000 two-liars` and `abuse --only stalls --saves-only --kept-runs 0`. A night with liars has grown by the same half as one without.

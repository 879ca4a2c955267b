# Old against new

Each table is `gridlock demo` on one `market`, on a machine of 32 AMD EPYC cores that ran nothing else but shared its host. The rows are in the order of the runs. All are counted, and none was repeated.
Memory and bytes are the highest of any server. Every run cleared the optimum of the demo's own plaintext solver.

## 2,000 firms and 60,000 invoices, seed 44102

| Commit | Run | run_seconds | Wall s | Processor s | Waited for host's CPUs, s | Peak MB | MB sent | Layers | Cents cleared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| d092e5a | 1 | 76.44 | 78.91 | 570.85 | 54.80 | 835 | 3,102 | 159,557 | 1,450,888,474 |
| b9c0ac9d | 1 | 64.94 | 66.70 | 401.82 | 12.90 | 939 | 1,849 | 59,787 | 1,450,888,474 |
| d092e5a | 2 | 64.35 | 65.69 | 485.50 | 6.98 | 855 | 3,100 | 159,557 | 1,450,888,474 |
| b9c0ac9d | 2 | 58.88 | 60.63 | 373.79 | 0.83 | 981 | 1,843 | 59,787 | 1,450,888,474 |
| d092e5a | 3 | 62.70 | 64.05 | 477.21 | 5.45 | 863 | 3,101 | 159,557 | 1,450,888,474 |
| b9c0ac9d | 3 | 58.11 | 59.78 | 364.59 | 0.35 | 963 | 1,841 | 59,787 | 1,450,888,474 |

The median is 0.92 of the first version's, where the aim is 0.6. The ranges overlap, so even that gain is not established. Memory is 13% worse.

| Commit | Run | run_seconds | Wall s | Processor s | Waited for host's CPUs, s | Peak MB | MB sent | Layers | Cents cleared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| f74d5809 | 1 | 858.62 | 862.50 | 3,815.44 | 1,061.43 | 743 | 11,730 | 604,284 | 1,450,888,474 |
| b9c0ac9d | 1 | 81.17 | 83.50 | 489.67 | 65.16 | 918 | 1,855 | 59,787 | 1,450,888,474 |
| f74d5809 | 2 | 653.31 | 656.11 | 3,239.83 | 274.58 | 746 | 11,709 | 604,284 | 1,450,888,474 |
| b9c0ac9d | 2 | 65.63 | 67.46 | 419.86 | 1.00 | 937 | 1,844 | 59,787 | 1,450,888,474 |
| f74d5809 | 3 | 611.46 | 613.24 | 2,986.87 | 246.75 | 823 | 11,702 | 604,284 | 1,450,888,474 |
| b9c0ac9d | 3 | 58.42 | 60.56 | 371.69 | 0.41 | 958 | 1,841 | 59,787 | 1,450,888,474 |

That is ten times as fast as the release, with 26% more memory. The release waited much longer for its host, which may raise the ratio. Its best run took 7.5 times our worst.

## 40,000 firms and 1.2 million invoices, seed 44140

| Commit | Run | run_seconds | Wall s | Processor s | Waited for host's CPUs, s | Peak MB | MB sent | Layers | Cents cleared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| d092e5a | 1 | 440.73 | 449.94 | 11,534 | 14.22 | 3,868 | 52,337 | 167,163 | 27,034,842,040 |
| 3e5e08e9 | 1 | 378.58 | 390.28 | 8,936 | 4.99 | 3,997 | 36,730 | 77,684 | 27,034,842,040 |
| d092e5a | 2 | 413.34 | 421.89 | 10,835 | 1.61 | 3,940 | 52,300 | 167,163 | 27,034,842,040 |
| 3e5e08e9 | 2 | 371.10 | 382.62 | 8,762 | 4.88 | 4,137 | 36,777 | 77,684 | 27,034,842,040 |
| d092e5a | 3 | 439.45 | 447.93 | 11,526 | 3.35 | 4,007 | 52,253 | 167,163 | 27,034,842,040 |
| 3e5e08e9 | 3 | 367.22 | 379.13 | 8,620 | 2.77 | 4,051 | 36,765 | 77,662 | 27,034,842,040 |

The median is 0.84 of the first version's. Sending took 4.2 s against 3.4, and fetching 3.0 against 1.8.
This build lacks [the slower opening](../interior-point/a-slower-opening.md) and [the planned routes](../links/between-the-layers.md). We did not time those at this size.

## 10 January 2027

The machine was of the same kind, without AVX-512. Each run was `tools/bench FIRMS market SEED` on a release build, and the two commits took turns. Both generated the same file, by its SHA-256. **Every run but one of the release's cleared OR-Tools' optimum to the cent,** by `tools/optimum.py` on that file. None redid an interval.

| Firms | Old | Median s, and range | New | Median s, and range | New over old |
|--:|---|--:|---|--:|--:|
| 2,000 | 3c86571f (0.2.0) | 93.3 (90.0 to 94.2) | dfa5e219 | 47.8 (47.3 to 48.7) | 0.51 |
| 2,000 | d092e5a | 81.3 (62.2 to 114.8) | dfa5e219 | 49.6 (46.3 to 69.7) | 0.61, on a noisy host |
| 40,000 | 3c86571f (0.2.0) | 575.5 (567.6 to 648.2) | ec621595 | 344.6 (342.6 to 375.4) | 0.60 |
| 40,000 | d092e5a | 419.6 (416.7 to 446.6) | 52956807 | 308.4 (304.9 to 315.3) | 0.73 |

**Only `dfa5e219` has the final circuit, and we did not time that at 40,000 firms.** Its solve has 211e9 gates there, for 197e9 with `ec621595` and 175e9 with `52956807`. In proportion it would take about 365 s: 0.63 of the release's time, and 0.87 of the first version's. That is calculated.

### 40,000 firms against the first version, seed 6211

| Commit | Run | run_seconds | Wall s | Processor s | Waited for host's CPUs, s | Peak MB | MB sent | Layers | Cents cleared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| d092e5a | 1 | 446.61 | 456.10 | 11,577 | 59.66 | 3,907 | 51,911 | 167,163 | 27,898,554,183 |
| 52956807 | 1 | 315.26 | 327.97 | 7,537 | 3.65 | 3,446 | 36,981 | 70,316 | 27,898,554,183 |
| d092e5a | 2 | 419.60 | 428.15 | 11,015 | 1.94 | 3,938 | 51,853 | 167,305 | 27,898,554,183 |
| 52956807 | 2 | 308.38 | 320.60 | 7,378 | 2.44 | 3,505 | 36,926 | 70,316 | 27,898,554,183 |
| d092e5a | 3 | 416.65 | 425.42 | 10,926 | 1.80 | 4,038 | 51,949 | 167,163 | 27,898,554,183 |
| 52956807 | 3 | 304.92 | 316.99 | 7,275 | 1.68 | 3,503 | 36,879 | 70,316 | 27,898,554,183 |

The medians are 419.6 s and 308.4 s, or 0.73. An invoice took 236,000 gates and 154,000.
**That is not the final circuit.** `2fecdd39` and `1736d0f1` have since given nights of this size the steps and iterations of a full-size one, so they now take longer.

### 40,000 firms against the release, seed 6212

| Commit | Run | run_seconds | Wall s | Processor s | Waited for host's CPUs, s | Peak MB | MB sent | Layers | Cents cleared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3c86571f | 1 | 575.51 | 589.03 | 13,968 | 5.58 | 4,038 | 63,890 | 142,471 | 27,091,242,697 |
| ec621595 | 1 | 344.62 | 356.69 | 8,261 | 2.05 | 3,517 | 41,337 | 78,899 | 27,091,243,099 |
| 3c86571f | 2 | 567.57 | 579.63 | 13,733 | 3.44 | 3,977 | 63,762 | 142,471 | 27,091,243,099 |
| ec621595 | 2 | 342.61 | 355.13 | 8,153 | 2.21 | 3,554 | 41,337 | 78,899 | 27,091,243,099 |
| 3c86571f | 3 | 648.22 | 662.19 | 14,065 | 1,696.22 | 3,975 | 64,059 | 142,471 | 27,091,243,099 |
| ec621595 | 3 | 375.42 | 389.02 | 8,366 | 421.06 | 3,540 | 41,393 | 78,899 | 27,091,243,099 |

An invoice took 278,000 gates and 172,000. The release's first run was 402 cents short of the optimum. The host was busy during the third pair.

### 2,000 firms against the release, seed 6213

| Commit | Run | run_seconds | Wall s | Processor s | Waited for host's CPUs, s | Peak MB | MB sent | Layers | Cents cleared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3c86571f | 1 | 94.22 | 96.78 | 609 | 0.63 | 956 | 3,137 | 102,030 | 1,266,690,515 |
| dfa5e219 | 1 | 47.84 | 49.70 | 366 | 0.80 | 1,054 | 1,738 | 24,306 | 1,266,690,515 |
| 3c86571f | 2 | 89.98 | 91.92 | 579 | 0.55 | 952 | 3,131 | 102,030 | 1,266,690,515 |
| dfa5e219 | 2 | 47.32 | 49.02 | 363 | 0.51 | 1,044 | 1,735 | 24,306 | 1,266,690,515 |
| 3c86571f | 3 | 93.32 | 95.14 | 601 | 0.88 | 948 | 3,134 | 102,030 | 1,266,690,515 |
| dfa5e219 | 3 | 48.69 | 50.36 | 370 | 0.44 | 1,062 | 1,742 | 24,306 | 1,266,690,515 |

An invoice took 283,000 gates and 154,000. Memory is 11% worse. The aim of 30 s is missed by 18.

### 2,000 firms against the first version, seed 6214

| Commit | Run | run_seconds | Wall s | Processor s | Waited for host's CPUs, s | Peak MB | MB sent | Layers | Cents cleared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| d092e5a | 1 | 62.23 | 63.87 | 478 | 2.65 | 854 | 3,111 | 162,890 | 1,196,710,631 |
| dfa5e219 | 1 | 49.63 | 51.45 | 378 | 2.87 | 1,035 | 1,749 | 24,288 | 1,196,710,631 |
| d092e5a | 2 | 81.29 | 82.77 | 561 | 112.57 | 863 | 3,111 | 162,890 | 1,196,710,631 |
| dfa5e219 | 2 | 69.70 | 72.22 | 464 | 154.72 | 1,110 | 1,760 | 24,289 | 1,196,710,631 |
| d092e5a | 3 | 114.77 | 116.79 | 619 | 345.17 | 811 | 3,107 | 162,890 | 1,196,710,631 |
| dfa5e219 | 3 | 46.34 | 48.07 | 343 | 0.34 | 1,024 | 1,744 | 24,289 | 1,196,710,631 |

**The medians' 0.61 flatters the new build.** A busy host slowed two of the old runs and one of the new, and the ranges overlap. The quiet first pair gives 0.80, and the busy second 0.86. Memory is 21% worse.

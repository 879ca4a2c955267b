# Whole nights with padded books

**The questions.** Each needs more memory or more links than one machine has.

1. How long is a padded full-size night with a dead disk and a dead machine, and what do two liars add to the night after it? Seven machines, and one for the firms.
2. How long is a whole night far apart, on one machine an operator and on four? Five machines, and twenty.
3. Do a month end and a country run to their end on four machines an operator, in what time and memory? Twenty machines each.

Each must equal its rehearsal. The earlier nights were not padded, since `simulate` could not pad. It now has `--usual-slots`.

## The nights

[The manual's table](#the-table-that-the-manual-had) is below. No machine was chosen or exchanged, and every night that we began is on this page. Up to 91 machines ran at once, so the nights may have crowded each other's hosts.
The two builds have the same descent and gates at these sizes. The later one [plans routes ahead](../links/between-the-layers.md), which saves about a minute.

| Night | Build | Seed | Seconds | Cents short of OR-Tools' optimum | First forecast, minutes |
|---|---|--:|--:|--:|--:|
| Near, without a fault, on busier hosts | `7811e104` | 4401 | 2,742 | 2,339 | 42.2 |
| Far | `7811e104` | 4401 | 4,370 | 41 | 76.0 |
| A country | `7811e104` | 4403 | 5,129 | 4,462 | 169.3 |
| Near, with a dead disk at 51% and a dead machine at 57% | `b9c0ac9d` | 4401 | 2,152 | 54 | 43.2 |
| Two liars | `b9c0ac9d` | 4401 | 3,914 | 36 | 38.5 |
| Four machines, near | `b9c0ac9d` | 4401 | 1,290 | 16,583 | 36.4 |
| Four machines, far | `b9c0ac9d` | 4401 | 2,919 | 721 | Not noted |
| A month end | `b9c0ac9d` | 4402 | 2,536 | 0 | 86.0 |

The optima are 274,280,107,065 cents, 874,188,849,542 for the month end and 1,704,079,354,102 for the country. Those two had 3.45e12 gates in 112,000 layers, and 7.53e12 in 130,000. They and the far night on four machines were sent without backups.

- **The first row is slow for two reasons that we cannot part.** Hosts took up to 0.8 of a core from its members. And two of them were the liars' program under a truce, which used 1.35 times the processor time.
- **Four machines now gain 1.7,** where [an earlier set](nights-on-the-mirrored-splitting.md) gained 1.14. The code for shards hardly changed, so that is mostly the hosts. The forecast had assumed no gain. It now divides the bytes' time by the square root of the machines. No night has run since that fit.
  With 32 ns of processor time a byte, not 34, the night with two failures would be within a fifth. But an older night then falls outside, so we took that back.
- **The country's servers peaked after the last step,** at 18.7 GiB, having stayed under 13.4 until then. Its rehearsal took 20 minutes on 8 cores.
- **The liars did better than before:** 82% more, against 58%, and against 70% in the model. They again halved the pace for 37 minutes, so [booking by sums](../committees/why-liars-halved-the-pace.md) gained nothing that we can see. They spoilt 19 committees in under four minutes. One then sat in the twentieth until the final check, and that failed too.
  An honest member lost about a core to its host throughout, and the timetable allows for that.

## A second night with liars, which we abandoned

After the first row we ended the truce and sent the books again. At about a quarter, a liar's machine lost two cores to its host for three minutes. The liars had used up the reserve, and 16 committees were replaced in two minutes.
Later an honest member's machine vanished. Its peers were using 9 of their 32 GiB, so we think that it was taken back. With three faulty servers the time would have meant nothing, and we stopped at 73%.
So the liars' cost on a later night is still only modelled. One honest server had peaked at 13.3 GiB.

## A false alarm

Two servers logged "a stored book is damaged" while the first, largest books were arriving. From the code, a repair had read a book whose pieces were still being written. No read failed when the runs began. That check no longer warns.

## Beside the nights

These ran on `c9880de4`.

- A cooperative that `f74d5809` founded and filled with Sarafu's books was upgraded. It cleared them in 281 s on 13 shared cores, and equalled its rehearsal.
- All 29 fuzz targets ran for 60 s each on crowded cores, and found nothing. The slowest tried only about 500 inputs.
- Three of the browser tests passed in Chromium: `misleading`, `daily-work` and `from-disk`.

The 1,453 tests of `3e5e08e9` passed on 2 cores, in 107 minutes.

## The table that the manual had

Each was measured once, as a cooperative's first night. Those without faults had five operators. All had 400,000 firms and 12 million invoices, unless the row says otherwise.

| Night | Machines an operator | Minutes | Our aim | Floors: bytes; trips; processor | Peak GiB: server; worker | GB an operator |
|---|--:|--:|--:|--:|--:|--:|
| Near, with the two failures | 1 | **35.9** | 35 | 21; 2; 15 | 11.6 | 314 |
| Near, with [two liars](../../docs/failing-servers.md) who play for time | 1 | **65.2** | 45 | Likewise | 13.3 | 335 |
| Far | 1 | **72.8** | 60 | 43; 16; 20 | 11.1 | 325 |
| Near | [4](../../docs/shards.md) | **21.5** | 14 | 5; 2; 7 | 6.4; 4.3 | 318 |
| Far | 4 | **48.7** | 32 | 11; 17; 8 | 6.6; 4.3 | 345 |
| Near, a month end of 30 million invoices | 4 | **42.3** | 30 | 11; 2; 14 | 10.5; 6.5 | 623 |
| Near, a country: a million firms and 60 million, one of them with 2 million | 4 | **85.5** | 60 | 23; 3; 25 | 18.7; 11.1 | 1,354 |

The floors are calculated, in minutes: the bytes at the links' rate, half a round trip a layer, and a server's processor time over its cores. So one machine takes 1.7 times its largest floor and four take 2.9 to 3.5 times, where our aim is 1.5.

Each gave the same file as `gridlock rehearse --seed`, but the far one on four machines was not compared. Each lost at most 6e-8 of OR-Tools' optimum. None replaced a committee without a fault. Each failure cost about 10 s, and the wiped server was rebuilt in 101 s, beside the run.
[The forecast](../../docs/size-a-server.md) was 21% too high for the first row. For the others but the liars' it is within 20%, having been fitted to those on four machines.

In the first row, the join took 219 s, the descent 1,273, the sweeps 193 and the splitting 289. **On busier hosts such a night took 45.7 minutes.**

# Layers at the speed of the links

**Problem.** At 20 ms and 1 Gbit/s, the gates of a pass of the descent took 3.7 s, where their bytes need 1.9 s.

**Outcome.** What follows made the descent's pass of that time about 14% faster far apart. The pass was redesigned in the same hour, and
**on the new one it gains about 3% far apart, and nothing nearby** ([below](#settled)). Our first two measurements of it found no gain at all.

**How we looked.** `solver_bench` runs real steps of the solver at 400,000 firms on five machines. It starts from a mock-up of the
state after the join, so a trial takes a minute and not an hour. A scratch build logged each layer of each lane, sampled the link
every 25 ms, and could change its settings between steps. The machines were shared, and drifted by up to a factor of two within
minutes. **Only alternating trials are compared, and a difference under 5% means nothing.**

The log showed that a typical layer has 6 to 20 million gates, or 7 to 25 ms of the link. That is the worst size. It was too wide to skip
the king at 12 bits a gate, and too narrow to hide the king's two trips.

## A lane keeps its trio

The two members outside a gate's trio never hear its result. With a new trio for each chunk that bought only bytes. If the trio stays,
they depend on no message at all, and can send their parts early. Then the trio alone is on the critical path. Each outsider gives
its part to one of the three, and those swap theirs: 8 bits in one trip, not 12. That pays for ten times wider layers.

Gates alone, two passes, far apart, one trial each:

| | Seconds | MB a server |
|---|---|---|
| Before | 7.4 | 483 |
| One trip up to 20,000 words a lane, a new trio for each layer | 7.8 | 568 |
| The same, a new trio every 64 layers | **6.4** | 568 |
| The same trio throughout | 6.3 | 568 |
| Every 64 layers, one trip up to 8,192 words | 6.8 | 505 |

So the gain is the outsiders' lead, and not the threshold. Trios still change now and then. With one lane, two members would otherwise
never wait, and the watchdog would take them for the ones who set the pace.

No proof had to change. Lemma 1 allows any order of messages, and the comparison before each coin was a barrier already.

## But not too far ahead

At first (`b8d2d82`) only the checker held outsiders back. After each exchange they sent all they could, some 30 MB. The trio's messages
waited up to 500 ms behind that, packets were dropped, and later the link idled. Since `a7457fe` an outsider is told as each layer begins,
and stays within three. Two whole passes, with their exchanges, in three rounds:

| One trip up to | Lead | Seconds | Packets sent again |
|---|---|---|---|
| 12,288 words | any | 11.0, 10.1, 12.2 | 719, 511, 595 |
| 12,288 | 6 | 9.9, 9.6, 11.6 | 267, 177, 202 |
| 20,000 | any | 10.5, 10.2, 12.0 | 279, 428, 332 |
| 20,000 | 6 | 9.4, 9.3, 11.3 | 256, 92, 95 |
| **20,000** | **3** | **9.3, 9.2, 11.1** | 81, 53, 93 |
| 40,000 | 6 | 9.6, 11.3, 11.1 | 208, 125, 82 |

The 11.0 includes warming up. A lead of 2 was no different from 3.

## Near or far

We hoped that one threshold would do, since near links are both quicker and wider. Then the near machines had a bad hour, at 100 to 170 MB/s, and
the far threshold sent 14% more bytes for no gain: 30.8, 25.3 and 18.2 s against 26.0, 17.3 and 21.4 s before. So a committee votes on whether its
round trips reach 8 ms, and otherwise skips the king only up to 4,096 words. Two liars cannot carry that vote, and it depends on no secret.


## The result

A step of the redesigned descent with its exchanges, with and without all of the above, in turn:

| Seconds | With | Without |
|---|---|---|
| Far apart, at `0273dd2` (1,592 MB against 1,363) | 25.2, 25.5, 24.8 | 25.4, 23.6, 24.3 |
| Far apart, at `8e8affa`, with one machine starved of CPU | 25.5, 31.4, 30.8 | 29.7, 29.4, 30.6 |
| Two steps of the settlement in those trials | 14.0, 17.6, 19.6 | 17.6, 18.2, 16.9 |
| One machine, 20,000 firms, the median of 15 (338 MB against 397) | 6.2 | 5.5 |

On one machine the first trial always had the new code and a cold start. The means of the later ten are 6.5 and 6.4 s.
The near threshold was not measured on separate near machines.

We did not find out why the gain went. The new pass has a quarter fewer layers, and gates now run beside exchanges and are moved into narrow layers.
So less time may be left to hide, while skipping the king costs 17% more bytes. The thresholds were tuned on the old pass, and [tuning them again](#tuned-again) found no gain.
So we thought that the vote and the pacing could go, until we [had enough trials](#settled).

## Tuned again

We swept the sizes on the circuit of `42e7200`, far apart, on five machines with 8 cores, and **changed none**. A scratch build kept its routes
and replayed the same steps with other settings. These are seconds, one trial each, in this order:

| Setting | Three passes of the descent | A flood | A step of rounds | MB in all |
|---|---|---|---|---|
| As it is: one trip up to 20,480 words | 10.7 | 5.2 | 6.6 | 1,533 |
| 2,048 words | 11.2 | 5.3 | 6.6 | 1,329 |
| 6,000 | 11.3 | 5.1 | 6.2 | 1,372 |
| 12,000 | 10.9 | 5.1 | 6.3 | 1,452 |
| As it is | 11.1 | 5.3 | 6.4 | 1,534 |
| Eight couriers, not four | 10.5 | 5.0 | 6.0 | 1,533 |

**These single trials showed no gain from the one-trip path.** The sums for all thresholds lie between 22.3 and 23.1 s. Where bytes are paid for,
6,000 words would save a tenth of them.

One guess came from the sockets' statistics. We ask for CUBIC once a connection stands, and as far as we know Linux goes on pacing one that began under BBR.
`f889537` asks before. We measured that by making CUBIC the machines' default. Two passes, a flood and a step of rounds, in turn:

| | Descent | Flood | Rounds |
|---|---|---|---|
| As it is | 8.3, 8.2, 7.9 | 5.9, 5.4, 5.0 | 7.5, 6.8, 6.7 |
| CUBIC from the start | 8.0, 7.5, 7.9 | 5.1, 4.8, 4.7 | 6.7, 6.9, 7.0 |
| Eight couriers | 7.7, 7.4 | 5.4, 5.1 | 6.4, 6.3 |

Both look like 4 to 8%, but the machines were speeding up, which favours the later rows. CUBIC won only two of the three sums. Eight couriers
lost twice, by 1 and 3%, while one machine was slow, and we measured neither their memory nor near links. [More trials](#settled) found nothing in either.

**A slow machine outweighs every setting.** For seven minutes a flood took 6.5 to 7.2 s and not 5, whatever we set. When we looked, one machine's host
was taking 17% of its CPU time. That spoiled our trials of 10 and 30 lanes, a longer lead and term, narrower parcels, longer journeys, fuller layers
and fewer barriers. None stood out.

## Settled

Three questions were still open: whether to keep the trios, eight couriers, and CUBIC from the start. **We changed none of them.**

A scratch build of `c4b40b9` ran on five machines with 8 cores, at 400,000 firms. It kept its routes, held one set of connections of each kind,
and had the gates from before `b8d2d82` beside the present ones. A trial is two passes from the middle of the descent, a flood of 12 labels, two rounds and a
verification. Each column is one process, in which the settings took turns. We left out the warming up, and one start on a machine whose host took up to a quarter of its time.

| Seconds, far apart | First | Second | Third | Fourth | MB |
|---|---|---|---|---|---|
| **As it is: one trip up to 20,480 words** | 16.5, 17.0, 17.2, 17.4 | 17.1, 15.3 | 15.3, 16.1, 15.8, 15.2 | 15.3, 15.3, 15.3, 16.3 | 979 |
| 10,240 words | | 16.5 | | | 907 |
| 4,096 words, as without the vote | 17.5, 18.4, 18.5, 17.4 | | | | 843 |
| Never one trip | 19.8, 18.8, 19.0, 19.5, 19.5 | | | | 830 |
| As it is, with layers filled to 10 million gates and not 7 | | 15.7 | 16.8, 15.0, 15.5, 15.9 | | 980 |
| No fixed trios, pacing or vote (`c19f628`) | 17.1, 17.8, 17.3, 17.1 | 15.7, 16.4, 16.2 | 16.2, 15.5, 15.8, 15.5 | 16.3, 16.9, 16.7, 17.4 | 853 |
| The same, with layers of 14 million | | 15.3 | 15.2, 15.6, 14.9, 14.9 | 16.7, 16.3, 15.9, 16.2 | 855 |
| That, with eight couriers | | | 15.5, 15.7, 15.4, 15.0 | | 855 |
| That, with CUBIC from the start instead | | | 15.7, 15.1, 15.6, 16.2 | | 855 |

| Seconds, nearby | First | Second | MB |
|---|---|---|---|
| **As it is: 4,096 words** | 5.7, 5.9, 5.7, 6.6 | 6.1, 6.1, 5.8, 6.7, 7.5, 6.8, 6.9, 6.5, 6.2 | 843 |
| No fixed trios | 5.9, 6.2, 5.8, 6.8 | 6.2, 7.0, 5.6, 5.9, 5.7, 6.4, 6.6, 6.2, 6.5 | 853 |
| The same, with layers of 14 million | 6.2, 7.0, 6.0, 6.1 | 6.0, 6.9, 5.9, 6.3, 7.1, 6.8, 6.4, 8.0, 6.3 | 854 |
| That, with eight couriers | 6.1, 7.2, 6.5, 6.6 | | 855 |
| That, with CUBIC from the start instead | 6.5, 6.0, 6.6, 6.3 | | 855 |

**The trios stay, narrowly.** Far apart they won 10 of 14 pairs and lost 3, and took 3% less time in all. The gain is in the settlement's rounds.
It was 8% in the fourth column, where two hosts took up to 15% of their machines' time. Perhaps outsiders who are ahead can afford to stall.
Nearby there is nothing to choose. The simpler protocol sends 13% fewer bytes and has less to audit, so we built it and it passed the committee's, the runner's and the liar's tests, but for the faulty one below.
But 3% is one of the three minutes that we have to spare, and `e4cb501` takes it back. Fuller layers win that back far apart, and lose 5% nearby.
With the trios the vote pays too: the near threshold takes 5% longer far apart, and having no one-trip path takes 13% longer.

**Neither couriers nor CUBIC matter.** The first column far apart crossed both with the four kinds of gate, in 16 trials. Four couriers averaged 17.9 s, and so did eight.
CUBIC after connecting averaged 17.9 s, and so did CUBIC before. Eight couriers do speed up a lone shuffle of 64 columns of all slots: nearby 10.3 and 10.2 s against 12.2 and 11.7, and far apart 23.8 and 23.1 against
25.1 and 24.1. But only the join is made of such shuffles. It also sets the peak of memory, and they cost half a GiB more.

One trial each without the trios, in the second column, showed nothing either:

| Setting | Seconds |
|---|---|
| No change | 15.7, 16.4, 16.2 |
| One trip up to 4,096 words, not 2,048 | 16.0 |
| Chunks of half the size | 16.3 |
| Longer journeys, and shorter ones | 16.9 and 16.3 |
| Layers of 24 million gates | 16.0 |
| 36 exchanges between barriers, not 12 | 15.7 |
| No baton between passes | 16.2 |

Sealing a checkpoint's parts as one column would save up to 0.2 s of the 0.5 to 1.5 that they take far apart. We did not build that.

### Lanes waited for each other's checkers

The trials' verification took 2.1 s, where others take 0.5. When a verification begins, each lane pads its trays to whole tiles. If that fills its batch, it must wait for that
batch's check before it hands in the last. One thread did this for lane after lane, and lanes fill alike, so 20 waits of some 90 ms were added up.
Since `548645a` it empties all lanes' trays first. That part fell from 1.78 s to 0.13, and no channel's messages changed. The first column far apart is from before this.

It happens only when a batch is nearly full. Three other verifications that we timed had no such wait, and **we have not measured what a whole night gains**.

Our first test of it failed once, on a busy machine. It withheld the first checker's message and expected the second's. But the test network turns
a withheld message into an abort at once, which could stop the second checker before it spoke. Now the test holds the first checker back until the second has spoken, in every member.

## What did not help

| Guess | What we saw |
|---|---|
| Fewer lanes, so fewer small messages | Far apart, 6.4 s with 20 lanes, 6.7 with 10 and 7.9 with 5. Nearby no different, with an eighth less CPU for 10 |
| The checker's round trips stall the lanes | Once outsiders are paced, a lane waits for it about 1% of the time. Four batches for two, or batches of twice the size, changed nothing |
| A lower priority for the checkers | Nearby 5.9, 5.6, 5.4 s against 5.4, 5.2 |
| Chunks of half or twice the size | Nothing |
| TCP's windows: losses leave them at 7 to 22 packets. Use BBR, or four connections for a courier | 9.4 and 9.7 s with BBR for couriers, 9.9 and 10.3 with BBR for all, and about 10 with four connections, against 9.1 to 9.5 |
| Shorten the 30 trips of a verification | Not tried. One takes 0.3 to 0.6 s far apart, which is 2% of a segment |

## A fault test that failed

With the machine's load above 200, two of the runner's tests found one strike more than they had caused. We printed the strikes and ran
them again under load, and one failed again: its first committee had been struck as unreachable before any gate. All connections of an attempt had
one timeout between them. Now each has its own, and all together three. So a starved server that is getting on with them is not blamed, and a liar
can draw a set-up out to 15 s and not 5. A server that stands still for a whole timeout is still struck, and those tests would still count that.

## What is left

These too were seen on the old pass.

- Far apart, the link is now busy for about four fifths of the gates' time. The rest is the narrow layers at the top of each firm's sums.
- When we measured, the lanes waited for exchanges for two fifths of a pass, with the link idle for most of that.
- Nearby, the slowest machine had seven of its eight cores busy during wide layers. The check of the gates was 30% of that.
- A far member's delay would vanish from narrow layers if it were always an outsider. The trios do not yet take distance into account.
- The tunnel between these machines had packets of 60 KB. With 1,500 bytes, TCP's windows may matter more.

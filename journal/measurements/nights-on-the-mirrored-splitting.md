# Full-size nights after the mirrored splitting

**The questions,** which one crowded machine cannot answer: how long is a whole night far apart, near with a dead disk and a dead machine, with two liars, and on four machines an operator? Does each equal its rehearsal?

All had `market` with seed 3301, whose optimum is 275,442,772,494 cents by OR-Tools. The three near nights ran at the same time on `807bcaea`, on 37 machines. No machine was chosen or exchanged, and no run was repeated.

## One machine and four

[The manual](../../docs/performance.md) has the figures: 1,975 s with two failures, and 1,729 s on four machines. Beside them:

- The circuit had 1.56e12 gates and 88,400 layers. On four machines it counts 94,300 layers.
- The splitting still moves only 99 MB/s on one machine, where the descent moves 162. Hosts took 0.3 and 0.7 of a core on average from the two members that we looked at, so some of that may be the hour.
- Four machines gained nothing in the descent, though [single iterations had](../shards/dealing-columns.md). A layer there took 17 ms, with under a fifth of each link in use.
- The forecast said 40.8 minutes, since its estimate still had the old descent's gates. We fitted it again afterwards.

## Two liars

They played `--plays-for-time 60` in a first night, and both sat in the first committee. They waited away all the slack of the timetable, and no committee failed until 60% was done.
After 1,955 s it had done 887e9 gates, which the healthy night beside it had done in about 1,000. **So they halved its pace, where the model has them add half to a night.** The first night's timetable allows about twice what these machines need.

Then they spoilt 20 committees in four minutes, and the honest five finished. The night took 3,126 s, 58% more than the one beside it, and equalled its rehearsal. Liars who spoilt only at the end would about double it, by calculation.

## Far apart

Five operators on `91df863f`, with 9 ms added each way and 1 Gbit/s. The join took 444 s at 61 MB/s, while one member lost up to 2.8 cores to its host. At that pace the night would have taken about 80 minutes, and we stopped it after 11.

## The cheaper descent missed the aim on `regions`

Seven padded rehearsals of one `regions` (seed 3302) on `ab440f1a` lost 1.8e-6, 3.8e-6, 5.7e-6, 7.3e-6, 1.2e-5, 1.3e-5 and 2.4e-5. The aim is 1e-5, and the first draw alone, 7.3e-6, would have passed.
That circuit had 1.63e12 gates and 92,300 layers for `market`, and 3.04e12 for `spot`. It is one more reason why [we took its constants back](../interior-point/a-narrower-descent.md#the-rehearsals). With the old ones, five rehearsals lost 2.1e-7 to 2.5e-6, the three worst coins among them.

## Beside the nights

- A cooperative that `f74d5809` founded and filled with Sarafu's books was upgraded to `ab440f1a`. It cleared them in 246 s with one committee, on one machine, and equalled its rehearsal.
- All 29 fuzz targets ran for 90 s each on that code, and found nothing.

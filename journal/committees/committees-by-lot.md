# Committees follow each other by lot

2027-01-10

**The problem.** A failure that names nobody rules out one committee of 21, so two liars can spoil twenty. Ties between untried committees went by guesses, such as who was accused, and then to whoever was ready first.
Liars control both. One false accusation between honest servers puts the honest five behind eleven others, and a few put them last. In the model every pair of liars got nearly the worst night.

**The rule.** Each member logs a hash of the solver's coins as soon as it has opened them, and three equal reports fix the run's *lot*. After three setbacks that name nobody, equal committees sit in the order of a hash of the lot and their members.

| Before the lot come | No longer counted |
|---|---|
| Waste | Who was accused of a failed check or of lateness |
| Sets that must hold a faulty server, of any night | Who was found gone |
| Servers that call themselves starved | Who could have told all lies alone |
| Who sat in every committee that failed namelessly, which keeps one liar to three committees | Who has had fewer turns |
| Distance | Who is ready first |

## The argument

1. **Nothing new is opened.** Every committee opens the coins before its first step, and any two of its members may be the liars. They are published with the result. The log gets 64 bits of a hash of them.
2. **Liars cannot choose the lot.** [The books fix the coins](../../docs/protocol.md#the-solvers-coins) at the close, and no two servers can compute them alone. Every attempt opens the same value, so aborting draws no other. Of three equal reports one is honest.
3. **They can withhold it only by doing no work.** No step is computed before all three honest members have opened the coins. Liars see them first, and may then abort every committee at once. That leaves them twenty changes without a set-up or an interval to throw away.
4. **It only breaks ties.** The lot compares committees of equal waste and certain evidence, so none sits again because of it, and the bound of twenty stands.
5. **While the honest five are ready, whoever sits comes before them.** A liar who stays away leaves six committees, and the honest five are one of them.
6. **Old logs count as they did.** The vote and its field in the state are of version 4, and without them every comparison of two committees is as before.

## What it gains

The search of all nameless failures and absences finds five committees more than the lot puts before the honest five. Three go before the lot counts, and two more to leave out the last server that sat in them all.
In the model by the clock, the mean is about 13. With a lot, the searches still find 3 committees for one liar, and 6 and 8 at most beside a crash. We searched three lots for those.

| Two liars add to a later night, in seconds, by this change alone | Mean of 42 nights | The worst of them |
|---|--:|--:|
| Full size | 572 → 431 | 608 → 602 |
| A pilot between cities | 313 → 228 | 339 → 330 |

## What is left to liars

- **Luck.** Two nights in seven put the honest five among the last six.
- **Distance.** Liars who really are nearest come first, whatever the lot says.
- **An honest stand-by that is over a second late** is passed over, and liars can abort just when it lacks a large checkpoint. They then throw away a set-up, and hardly any work. To wait for it would give them that wait with every committee.
- **Quarrels** name a pair, so they do not bring the lot nearer. Each rules out up to ten committees. A search with those too did not end in a quarter of an hour.

## Wrong turns

- **The lot first counted only once no one server had sat in all failed committees,** which proves that there are two culprits. But until then liars steer by the guesses, and the search of that did not end either.
- **The model first showed no gain.** Its liars framed nobody, so the servers' numbers broke the ties, which is as good as a lot against liars who do not try. They now make honest members blame each other.

| Not taken | Why |
|---|---|
| A hash of the nonces, or of a checkpoint | The last liar to speak chooses among many |
| The lot from the first setback on, as a relabelling of a fixed order | The mean would be 10. But a slow or broken server is now found by its accusers, mostly at once, and that is far more common than two liars |
| A successor that connects and agrees on keys ahead | That is a tenth of a second nearby. What costs is its route, and which member fails is not known |

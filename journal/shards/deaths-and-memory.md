# Memory is measured, and one death says nothing

2027-01-10.

## The problem

[Three stalls](../bugs/crashes-were-taken-for-lack-of-memory.md) came from [the rules for shards](shards-that-fit.md) and [for deaths](../bugs/a-run-that-does-not-fit-kept-killing.md). A guess from one death could idle workers that others needed, or keep a sound server out for hours.

## The options

| Option | Verdict |
|---|---|
| Forget all deaths, and trust the limit that a server reads | Other programs, or a daemon that kills, leave less than that. Such a server would die twelve times before shards fall, and for ever if the run cannot fit. |
| Tell a crash from a lack of memory by the size at death | Both come at the highest size so far, once a night's memory has levelled off. |
| Read the kernel's count of its own kills | It misses those daemons, and counts other processes. |
| Refuse a run whose forecast is beyond the limit | A month end was forecast at 32 GiB and had used 21.5, so the guide's server would refuse it. |
| Count as untried only those whom the log has seen in this attempt | A committee is often selected before its stand-bys are ready. Two liars in it could then have one shard, in the first attempt of every night. |
| **Measure what can be measured, and make each remaining guess cheap when it is wrong** | Chosen. |

## The rules

1. **The limit** includes control groups of version 1.
2. **A member looks at its resident memory** ten times a second. Within a thirty-second of the limit it returns freed pages, and if that does not help it leaves the attempt and stays up. That counts as two deaths.
3. **An attempt's pages are returned** before a member gets ready again, unless its forecast and its limit have room for both.
4. **Only a death while taking part counts,** and the first changes nothing. After two in a run, a server asks for one shard on each of its machines, which is its lightest load.
5. **Nobody gives up workers that it needs:** by its limit never, and after two deaths only for another's limit.
6. **Untried servers elsewhere count only against an untried committee.** One that has wasted time sits only if no untried five have come, whatever they say on the run port. A member that an untried committee would overload leaves it at once, and does not die.
7. **A pause** begins at the third death without a checkpoint. It is 2 s, or a minute where the forecast is beyond the limit, and grows fourfold only after it has been sat out in vain. A run that adds under 64 MiB has none: a model that read these rules saw that they had lost that one of 63808975, and that six crashes could stop a tiny night for minutes.

Liars still cannot lower the shards while the honest five are untried and come in time, since a committee with waste is then not selected. They cannot keep the shards high for more than one attempt of each committee. No message and no rule of the log has changed.

## What is left

Rule 2 is a look, and no bound: one allocation can pass the limit between two looks, and `ulimit` refuses address space before it is resident. Workers do not look. It was tested with a feigned size, and never under a real control group.
Under rule 7, crashes for any reason at one point of a larger run still make the pause grow, since they look like the kills of another program.
Rule 3 follows a guess at [the peak at full size](../measurements/the-forecast-against-real-nights.md#memory), which was not measured again. The forecast is unchanged.

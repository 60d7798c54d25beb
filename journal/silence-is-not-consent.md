# Silence is not consent

**The problem.** The verdict came a little after half of the voters had voted, and whoever was left counted as content. So a night that ruined four slow voters of ten was released, with no fault at all ([1942](bugs/1942-a-split-server-out-of-devices-reach-cuts-the-vote-short.md)).
Nine fixes (1064, 1065, 1801 to 1803, 1805, 1940, 1980 and 1981) had each tried to tell a slow voter from an absent one by the servers' health, and each had another side. A night that ruined one device of five was released even if it said so.

**The choice.** Record who took a ticket, and count silence against the night. A timer can then cost a wait, but not a wrong release. [Releases](../docs/releases.md#silence-is-not-consent) has the rules.
`has_heard_enough` and the coordinator's watch on its peers during a vote have gone. A voter costs the ledger one more record, so a cluster costs about 512 a night, whatever the fleet's size.

## Voters that never take a ticket

| Option | What came of it |
| --- | --- |
| Only tickets count | A depot that is switched off after training never takes one, and its ruin is released. It also leaves a first shift unheard when a second unteaches its work. Not built |
| Every drawn voter counts | One tablet in a drawer stops every release of a pilot. Not built |
| Every device that called in the round counts, among up to 50 voters | Built first, in `fe8d07f1`. In an emulated fleet of 20, one scanner that went silent in mid-step stopped a night. One in 60 of Kestrel's does that, so about a third of its tasks of 20 scanners would wait each night |
| **Those that finished their work count, among up to 50 voters** | Kept. They told the coordinator that they would stay. One that stops in mid-night is like one that is off, and has only its own check of the release |

Above 50 voters, half must vote, and only tickets count. Otherwise a fleet in which a tenth of the devices leave early would never have a release. The number 50 is a choice: it covers pilots, and nothing was measured to set it.

## One deadline was not enough

The plan had only `measure_s`. But a voter that never comes could always change the verdict, so any fleet in which over a twentieth leave early would wait its 15 minutes on every night. The aim is two.

| Option | Why not, or why |
| --- | --- |
| `measure_s` of 100 s | A pilot of 48 devices has taken 103 s to measure, on the small model |
| In a large panel, wait for tickets alone once half have voted | Voters call every 20 s, so a ruined depot could be late for its tickets by chance. That is 1942 again |
| Tickets as leases that devices renew | It would also bound the wait for a voter that dies while it measures. It needs a record each minute, and measuring in pieces. Not built |
| **Give up those with no ticket a minute after the last ticket** | Kept. That is three of their calls. Among up to 50 voters it tells no histories apart, since they then object |

The deadline counts from the first ticket, so an outage before it costs the voters nothing, and a new leader keeps it (1944). An outage that lasts from the first ticket to the deadline leaves a sound night for the next one, where the old wait began again.

"Could not change it" is tested by counting the votes three times: as they are, with the missing ones at their best, and at their worst. That took 0.4 s of a core for 512 voters, so it runs in a thread, and only when a vote has come.

## Sound nights

### What each change gains by itself

Three or ten devices of uneven size, with about 160 examples each a night, were replayed on the same losses, with the functions of `model/votes.py` alone. Each figure is the share of 280 or 105 sound nights that was released, and is good to 2 or 3 points.

| Held back | A version is worse if | banking77: 3 devices, 10 | CLINC150 | Noisy notes |
| --- | --- | --- | --- | --- |
| 1 in 20, at most 8 | Its typical answer is | 93, 97 | 94, 100 | 82, 86 |
| 1 in 10, at most 16 | The same | 96, 99 | 98, 100 | 83, 85 |
| 1 in 20, at most 8 | Its mean loss is too | 96, 99 | 95, 100 | 88, 96 |
| **1 in 10, at most 16** | **Its mean loss is too** | **98, 99** | **99, 100** | **90, 98** |

The wrong guess was that more examples would be enough. They help a task that is still being learnt. On one that is learnt but for its wrong labels, the typical answer truly wanders by a few percent, and more examples only show that more clearly: ten devices *held* 6.7% of those nights, up from 1.0%. With the mean loss as a second witness they held none. An evaluation set was already judged that way.

With three devices of about 64 examples each, the bold row gives 91, 96 and 85. So the smallest pilots of a learnt, noisy task still miss nine in ten.

**What it costs.** Up to 5% of a small fleet's examples are not trained, which [an earlier replay](limits-of-the-verdict.md) put at 0.4 to 1.1 points of accuracy. The second witness sees a little less slight harm: with a tenth of banking77's examples harmed, three devices released 57 to 67% of 30 nights, against 47 to 50% without it. On the other two tasks the difference was 0 to 3 points. Ruin is judged for each device as before.

## Names

`unmeasured` was also said of nights that had been measured. Renaming the outcomes would have broken every script and alert that reads them, and the ledger's rules treat all such nights alike. So `outcome` stays, `doubt` says which kind it is, and people are shown the doubt.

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

It was asked again whether a recorded fact could replace that minute. None can, since nothing records that a device will *not* come: one that is switched off says nothing, and looks like one that calls in ten seconds.
The minute can only cost a wait among up to 50 voters. If the only split server is lost for over a minute after the others have voted, the last voters get no ticket, and the night is `incomplete`. `test_silence.py` has that case, and three in which the server comes back.

The deadline counts from the first ticket, so an outage before it costs the voters nothing, and a new leader keeps it (1944). An outage that lasts from the first ticket to the deadline leaves a sound night for the next one, where the old wait began again.

"Could not change it" is tested by counting the votes three times: as they are, with the missing ones at their best, and at their worst. That took 0.4 s of a core for 512 voters, so it runs in a thread, and only when a vote has come.

## Two hundred fleets

`benchmarks.quality.marked_nights` trained eight sound nights of each of four tasks on the small model, through the real commands: banking77 (PolyAI's), 50 intents of CLINC150 (by Larson and others), made-up chats, and made-up notes with 5% wrong labels.
After each it trained two nights of swapped answers, a depot's and everybody's. Every version was marked on 600 to 1,200 unseen examples.

`python -m benchmarks.quality.verdicts --fleets 200 --first-seed 300` replays those losses through the real ledger, wait and devices, in simulated time. A fleet has 3 to 40 devices of uneven size, and 15% of its voters take 30 to 200 s.
On three nights in ten some voters are absent or silent, and on half of the nights that ruin a depot, all of the depot is. Four devices trained the versions, whatever the size of the replayed fleet, and a replayed verdict changes no later version.

| Nights released | 0.3.0 | Now |
| --- | --- | --- |
| Ruined for a depot | 50 of 93 | **0 of 93** |
| Ruined for everybody | 1 of 107 | **1 of 99** |
| Swapped answers, but no worse than the release | There were none | 6 of 8 |
| Sound, and all voters answer | 496 of 503, and 1 held | **484 of 491**, and none held |
| Sound, and some do not | 196 of 201 | 27 of 213 |

- **The aim was no ruined night, and one got through** (seed 372). On the third night of banking77, swapped answers took accuracy from 21.5% to 10.3%, yet the mean loss fell by 1% and the typical answer rose by only 7%. Four devices' 112 examples did not show that. Losses cannot see wrong labels on a task that is hardly learnt, and an evaluation set's accuracy can. [A verdict now counts right answers](right-answers.md), which also mends the noisy notes below.
- **Waiting has a price of its own.** After several nights that waited, the release is old, and a night of swapped answers can still beat it. That is the third row. Comparing with the last night that waited would take a fourth version's passes, and was not built.
- **The last row is the cost of the rule.** Each such night goes out with the next one on which those devices vote.

## Sound nights

These fleets were released as often before, so the smallest were looked at apart. Three or ten devices of one task, with about 160 examples each a night, were replayed with the functions of `model/votes.py` alone. Each figure is the percentage of 280 or 105 sound nights that was released, and is good to 2 or 3 points.

| Held back | The mean loss | banking77: 3 devices, 10 | CLINC150 | Noisy notes | Noisy notes held, % |
| --- | --- | --- | --- | --- | --- |
| 1 in 20, at most 8 | Does not count | 93, 97 | 94, 100 | 82, 86 | 1.4, 1.0 |
| 1 in 10, at most 16 | Does not count | 96, 99 | 98, 100 | 83, 85 | 4.6, 6.7 |
| 1 in 20, at most 8 | Must rise too, or the night is released | 96, 99 | 95, 100 | 88, 96 | 1.1, 0 |
| 1 in 10, at most 16 | The same | 98, 99 | 99, 100 | 90, 98 | 1.4, 0 |
| **1 in 10, at most 16** | **Must rise too, or the night only waits** | **96, 99** | **98, 100** | **83, 85** | **3.9, 0** |

With three devices of about 64 examples each, the first row gives 90, 88 and 82, and the bold one 90, 96 and 81.

The first wrong guess was that more examples would be enough. They help a task that is still being learnt. On one that is learnt but for its wrong labels, the typical answer truly wanders by a few percent, and more examples only show that more clearly. Such a task still has one sound night in six wait, which costs it nothing, since its accuracy stayed within 0.3 points.

The second was that the mean loss could overrule the vote, as it does for an evaluation set. That won every column, and was built in `fe8d07f1`. Then the two hundred fleets found it releasing a night of swapped answers whose typical answer was about 14% worse: a version that has learnt wrong labels is less sure of everything, which lowers its worst losses.
`8b848851` let it soften a verdict by one step only, and released 487 of 491 sound nights, three more than now. It was taken out too, since it can only release more of such nights: with the mean's word, three devices had released slight harm to banking77 on about 60% of 30 nights, against 50%. The mean now only keeps a night from being held.

**What holding back more costs.** Up to 5% of a small fleet's examples are not trained, which [an earlier replay](limits-of-the-verdict.md) put at 0.4 to 1.1 points of accuracy.

## Size

The aim was a shorter source, and it is about 170 lines longer. The timing that went was 45 lines. The test of whether missing votes matter, the standing of a silence and the new messages came, and the old dense lines were spelt out.

## Names

`unmeasured` was also said of nights that had been measured. Renaming the outcomes would have broken every script and alert that reads them, and the ledger's rules treat all such nights alike. So `outcome` stays, `doubt` says which kind it is, and people are shown the doubt.

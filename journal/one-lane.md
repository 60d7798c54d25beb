# One lane

**The problem.** Slow devices stepped on lanes of their own. A lane copied the weights, took one long step, and merged it at half weight and without momentum.
Their examples were saved, but labels that only they had were not learnt: 8 to 14% right, where quick devices' got 88% ([2170](bugs/2170-slow-devices-own-labels-are-learnt-poorly.md)).
Lanes also needed forks, an age limit, strikes, and a quorum that borrowed company from other lanes. Promise 3 held only with a footnote.

**The decision.** There is one lane, as [the study](one-trip-or-two.md) proposed. Slow passes go forward as a step opens, and join the same sum. Every gradient moves exactly the weights that made it.
A budget of time bounds the waits for very slow devices, and a quota bounds a large cluster's steps. The commits are `b7c9a1fd`, `4c79f500`, `fcfca5a2` and `035fa60e`.

All figures are from the small model on four shared cores, and each is one run. Nothing here ran on a GPU or at Kestrel's size.

## Slow devices' own labels

In `benchmarks/robustness/latecomers.py`, a tenth of the devices (or one of four) have two intents of banking77 to themselves. Those two have 80 test questions, so a figure is good to about 5 points.

| % of test questions right | Their own intents: quick | Slow, with lanes | **Slow, with one lane** | The fleet's intents: quick | Slow, with one lane |
| --- | --- | --- | --- | --- | --- |
| 4 devices of 300 examples | 70 | | **91** | 28 | 44 |
| 40 of 100: seeds 0 and 1 | 80 | 14 | **93, 91** | 79 | 75, 76 |
| 300 of 40: seed 0 | 88, on the earlier code | 8 | **81** | 88, likewise | 87 |
| ... seed 1 | 86 | | **86** | 87 | 87 |

The aim was to be within 3 points of quick devices. That is met in all runs but one of 300 devices, which is 6 short. Four devices have too few of the fleet's 40 intents to answer them well.

The slow devices' first legs take most of so short a night, so most of their passes come after the others have finished. A night of hours was not measured.

| What each change gains by itself, for one slow device of ten that is never late | Its own labels |
| --- | --- |
| One lane, with passes of three times the usual size | 56% |
| One lane, with passes of the usual size (two runs) | 100%, 100% |

With larger passes that device finished after a third of the night, and the rest untaught it. So a slow device now takes larger passes only to make up for steps that it has missed.

## How a step is named and sized

| Question | Chosen | Turned down, and why |
| --- | --- | --- |
| How are several passes of a leg named? | An order owns several numbers, one for each *turn* | A third part in each pass's key would have changed stamps, tallies, the ledger and every audit |
| How does a step stay open? | One call, in which split servers take further passes | The prototype called again and again. Each call is a barrier, and names every leg |
| In what is the quota counted? | Examples, up to a million tokens | Tokens are the device's to pad. A step's length already goes by examples |
| Who has several turns? | Clusters with over 64 open legs and no rehearsal | Pacing sizes a smaller cluster's passes so that one of each is a useful step. More would only mean fewer steps |

If an engine is lost with a leg's fifth pass, its sixth may be in another engine's sum. The owner then collects again without that one, so a leg's stored passes are still its first.

| `benchmarks/speed/pilot_night.py`, without silent devices | Steps | 90% saved, s | The night, s | Held-out loss |
| --- | --- | --- | --- | --- |
| 48 devices of 200 examples: 31694c16 | 258 | 47 | 92 | 0.791 |
| ... one lane, and fitted passes | 251 | 40 | 113 | 0.783 |
| 200 devices of 80: 31694c16 | 345 | 74 | 92 | 0.771 |
| ... one lane, fitted passes and 16 tokens | 337 | 123 | 187 | 0.761 |

So steps did not grow, and the loss is no worse, but the nights are longer. In the last row 5% of the examples were refused as fitting no cluster, which puts off its 90% too.

**The quota of two roots was reasoned, and not tuned.** The study's 1.6 would hold a pilot on 32 cores below its old rate, if every step waits for a slow pass.
With one task nothing fills a step's barrier. A million tokens then projects to 55% useful time on eight H200s, and 80% would need three million. That was left, since such steps cost loss.

## What a dawdler costs

No server can tell a dawdler from an honest slow device. Lanes spared the others its waits, and lost its labels. One lane makes the opposite trade, within bounds.

| A gradient takes | The cluster |
| --- | --- |
| Up to 2 s, or about four usual turnarounds | Waits in every step |
| Up to 30 s | Earns the wait first, at half a second for each second of stepping |
| More | Waits for as long as its quicker devices have made no step |

**That is a loss.** Twelve devices kept 0.67 of their passes beside the dawdler of `benchmarks.robustness.idlers`, where they had kept 0.87. One that answers just in time makes steps 2.9 times as long, where strikes held it under 1.5.
In a night of SmolLM2 with 60 devices, steps took 2.0 s and not 1.0 once slow devices were in them, and nine tenths were saved after 76 s and not 69.

**Honest slow devices cost the same** (2304). In a simulated cluster of 20, of which three take 0.3 to 1.4 s, a quick device had 21 passes in 25 s, where lanes gave it 124. The slow ones had 21 and 19.
So the quick ones finish five or six times later, and the last device about when it did. The smaller the model, the more this shows, since its own steps are short.
Charging those waits to the budget too would bound that at a half more. It was not tried. It must spare clusters whose waits other passes fill, or Kestrel's slow devices would miss most steps.

## The owner's time

With 20,000 open legs and 800 passes a step, an owner and stand-in workers took 241 ms of a core for each step, where 31694c16 took 512.
It now looks again only at legs whose device has stepped or given up. Each order still names every open leg, since a list of changes would have to survive lost orders.

## Wrong guesses

- **That only the part of a wait beyond 2 s need be paid for.** A device that took 3 s then earned its own waits, and left the others a third of their steps.
- **That the legs which are open say whether a step can be made.** Silent ones cannot make one ([2300](bugs/2300-a-very-slow-device-starved-beside-silent-legs.md)).
- **That a turnaround corrects itself.** It does only while passes are taken ([2301](bugs/2301-a-device-whose-link-stalled-was-never-timed-again.md)).
- **That slow lanes' orders did nothing else.** They also helped to find broken links between workers. Without them a cut of all three links outlasted its test, so a link is now probed from its first failure.
- **That the owner would be shorter.** Its largest file fell from 523 lines to about 340, but the budget and the quota took what the lanes gave back. `aggregator/` went from 2,233 lines to 2,303.

Windows did not go altogether. No pass that is waiting is cut off by time, but a step still waits briefly for passes that are about to come.

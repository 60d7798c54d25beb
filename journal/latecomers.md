# Latecomers, and the roll call

All figures are of real nights on five busy cores, with the small model and one run each, unless said.

## Late thieves

[Company](company.md) left ten late thieves of a hundred costing 0.39. That understated it: the benchmark's thief went on at a falling weight, and the rehearsal beside it healed the harm.
One that leaves after 300 examples (`ambushing`) took banking77 from 76 to 53% right, and was released. On Python lines it cost the whole night.

Each change by itself, on 40 devices of skewed banking77 of which four come last (`benchmarks/robustness/latecomers.py`), in % right. Without those four it is 75.5.

| | Fleet's intents, if they are thieves | If honest: the fleet's, and their own |
| --- | --- | --- |
| Before | 53.2 | 84.2, 86.2 |
| Their passes are a third of those rehearsed | 65.5 | 85.0, 80.0 |
| An eighth | 71.5 | 84.2, 90.0 |
| And they weigh no more than the reserve can outweigh | 75.5 | 84.8, 83.8 |
| The same with a sixteenth | 78.5, with 172 of their examples refused | 86.2, 82.5 |
| **An eighth, weighed so, and steps a third as long** | **72.5** | **82.0, 80.0** |

A guess that two or three to one would do was wrong. An honest pass that is answered well pulls little, a thief's pulls the most that it may, and Muon makes a whole step of whatever remains.
A sixteenth was left out: the reserve would run out under an honest tenth.

Labels hid two faults that free text showed. Added held-out loss, on 100 devices of Python lines (`thieves.py --one-in 10 -- --code --tasks=python=1`):

| | Ten thieves: leaving, and going on | Ten honest latecomers |
| --- | --- | --- |
| Before | 1.44, 1.44: both held | 0.034 |
| An eighth, and weighed | 1.20 released, 1.44 held | |
| And no step without its rehearsers | 0.158, 0.163 | 0.063 |
| **And rehearsal counts a quarter towards a step's length** | **0.057, 0.098** | **-0.011, -0.020** |

- **Thieves outlasted the reserve**, and then had forty steps to themselves. A late leg now names the rehearsers that its steps must have.
- **Rehearsal overfitted.** A quarter for everyone then failed a lone latecomer of 48 examples: 37 of 64. So the share falls with the number of latecomers, and that one got 64 of 64 on three fresh seeds.
- **A quorum that follows the share present lost.** It was the turn-taking of the last 2%, widened to a quarter by its constant. It waited on silent legs for 35 s, and then refused devices beside idle rehearsers.
  "Outweigh latecomers by rehearsal" removes it.

- **An eighth starved small fleets.** Three rehearsers ran out, and a device six seconds late was refused a third of its examples. The ratio is now no more than half of the reserve affords, and rehearsal takes the task's epochs.
  Ten thieves then cost 0.097. On SmolLM2-135M with two epochs, a fifth device that came last was saved in full and got 91% of its own intents.

**One late thief of a hundred still cost more than the 0.05 that is wanted, on free text.** The earlier figures for 1% were of made-up labels.

| It leaves after 300 examples | Added loss |
| --- | --- |
| Weighed as above, so at full weight | 0.166 |
| Steps shortened by its examples ("Shorten rehearsed steps by latecomers' examples, not their number") | 0.138 |
| **Every latecomer counts for at most one median device** | **0.080** |
| Both | 0.090 |

The tables before this one were not run again with the last bound.

### A wrong guess: the devices' layers

A rehearsal has no update, so a latecomer's is merged alone, at full size. But that is not where the harm is. In a new night, in which the thief cost 0.102, the layers were scored crosswise:

| Held-out loss | Replica from before the thief | Replica as released |
| --- | --- | --- |
| Lower layer from before its updates | 2.888 | 2.983 |
| Lower layer as released | 2.889 | 2.986 |

### The cause: the same fifteen rehearsed

The missing control was one *honest* latecomer, and it cost 0.071. A leg of rehearsal was as long as all that its device might rehearse,
so the first fifteen to be called on passed twice over their examples while the rest of the reserve stood by. Added loss, on eight busy cores, against one night without that device (2.884):

| | One thief that leaves | One honest latecomer |
| --- | --- | --- |
| Before | 0.102 | 0.071 |
| A latecomer's update steps a ninth as far | 0.100 | |
| A ratio of 24, and rehearsal counts a quarter towards a step's length | 0.083 | |
| Each rehearses half as much. Left out, since it halves the reserve | 0.020 | |
| **The reserve takes turns** | **0.024, and 0.023 in a second night** | **-0.003** |

With a full reserve, a turn is a quarter of what a device may rehearse, and it then gives way for one call. A reserve of 16 or fewer rehearses as before, and one of up to 32 does not give way, so those may still overfit.
With turns, ten thieves that leave cost 0.077, and four honest latecomers on banking77 got 84.0% of the fleet's intents and 83.8% of their own.
The thief's nights took 76 and 80 s against 68, under uneven load. Turns are also taken at the end of an ordinary night, whose length and loss were not compared.

### A thief that goes on

One that renews its claim (`lurking`) still cost 0.122, and 0.147 with turns. Its pull was 300, where a latecomer should count for 100: each leg's weight was bounded, and their sum was not.
**The guess that the sum did the harm was wrong.** Added loss on six busy cores, with one worker for each machine, against one night without that device (2.892):

| | `lurking` | Its pull | `trickling`: passes of one example | `tailgating`: comes at 85% |
| --- | --- | --- | --- | --- |
| Before | 0.081 | 312 | | |
| The sum is bounded once three quarters have finished | 0.085 | 115 | 0.092 | |
| And rehearsal fades with repeats | 0.029 | 115 | 0.005 | 0.052 |
| **And the bound begins with the night's last third** | **0.023** | 110 | **0.011** | **0.020** |

- **The harm was rehearsal again.** Light or small passes kept steps going until the reserve had rehearsed 11,000 examples, after a night of 8,800, and each of those steps was whole.
  A rehearsed example now adds less to a step's length: a quarter as much for each time that its device has been through its own. That holds whatever a latecomer sends. It was not run without the bound.
- **"Three quarters have finished" comes too late**, since pacing has the last legs end together. Seven of ten thieves that called just then had legs at full weight, and cost 0.367.
  So the last third of the night, by the median device, has a third of the allowance. That asks nothing of a device's claim or speed, and one that keeps pace keeps its weight. It replaces `late_weight`.
- A thief that leaves (`ambushing`) now costs 0.010, and one that does half on time (`straggling`) 0.020.
- **Ten that leave vary too much to rank these designs**: 0.037 before, 0.086 with the first bound, 0.167 with fading too, and 0.069 now. In the worst, the steps had four rehearsed examples for each of theirs, and in the best nearly eight.
  Whether fading could replace the shorter steps for several latecomers is not known: its one night was the one that cost 0.367.
- Four honest latecomers on banking77 got 82.0% of the fleet's intents, and 88.8% of their own. A small device got 64 of 64 in ten nights of ten: early, on time and late.
- On free text one thief that trains all night (`greedy`) cost 0.049, which is no margin. `dawdling` cost 0.000, and `creeping` -0.012.
- **On 320 honest devices the bound may cost 0.01**, since slow devices now weigh less. With links, 10% slow and 5% silent, under very uneven load, 0.1.0 gave 2.749, 2.762 and 2.762.
  Just before these changes it was 2.751 and 2.761, and after them 2.769, 2.755 and 2.782. Nights with more steps did better, so this needs quiet cores.

What remains: nobody rehearses once the fleet has left. One that comes after much rehearsal has shorter steps, and what it learns then was not measured.
An honest device with several times the usual examples can count as late, and then keeps some for the next night.
Latecomers in a row can use up the rehearsal, and the later ones then wait a night.

## The roll call

Three programs each estimated the median behind an allowance, and differed ([bug 320](bugs/320-the-allowance-counted-other-clusters-callers.md)). The rules now count, and the transcript names each device.

It is not fixed by the record that opens the round, when nobody has yet called. That could go only by the last round, and was not built:
a first night has none, a trial of 50 examples would hold the next night of 3,000 at a tenth of its weight, and an imported month would allow the next night's thief 120 devices' pull.

## Slow and silent devices

Sixty devices with links, 15% of scanners ten times slower and 5% silent (`benchmarks/speed/slowest.py`), on three seeds. Beside the same fleet with none,
normal devices finished 3, 7 and 3% later on average, and the last of them 2, 12 and 3% later. All 20 slow ones were merged.

## Idle waits

| Wait | Cause | Now |
| --- | --- | --- |
| 20 s for a first ticket | A small cluster waited for every enrolled device | Only while the missing could double the median, and never for one that missed the last round |
| 5 minutes for company, each night | Devices that were gone for good counted as members | The same fact leaves them out |
| 10 to 35 s at the end | [Rehearsal took the slots](bugs/322-rehearsal-kept-out-the-work-it-was-for.md) | The rules bound it |
| 34 s more at the end, on SmolLM2 | Small devices' last legs had one example a pass, among rehearsal of four times the usual size | On the small model, 115 rehearsed examples for 426, at the same loss |

## Measured again, on the worker

The source is "Count only one file's held-back examples in the test of two files", with the small model, on three cores of a busy machine. Each figure is one night.

**Thieves** (`benchmarks/robustness/thieves.py`, seed 5401): one device of 100, or ten that squat. The limit is 0.05 over the honest loss of 0.774. Every night was released.

| | Honest | Padding | Boasting | Abandoning | Squatting | A restart | Lurking, and a restart |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Added loss | | -0.021 | -0.031 | -0.012 | -0.007 | -0.008 | -0.030 |
| Seconds | 43 | 84 | 106 | 56 | 100 | 57 | 100 |

So a thief costs time, and no loss. The gain is probably the fleet's rehearsal beside it.

**A small device** with two labels of its own, beside three of 400 examples, through the real commands. On three seeds it came first with 300 examples (with and without the common labels), last with 48, and on time with 48.
In all twelve nights it was acknowledged, and got 64 of 64 of its own labels. Once, first and with only its own labels, it had a cluster to itself.

**Slow and silent devices miss the limit of 10% on one seed of three** (the first two fleets of `benchmarks/speed/slowest.py`, with 60 devices). Of 17 slow ones with examples, 17 were merged.

| Seed | Normal devices' mean finish, without and with them | The last one's |
| --- | --- | --- |
| 5411 | 43.3 s, 45.0 s: 4% | 58.8 s, 60.6 s: 3% |
| 5412 | 46.1 s, 62.8 s: 36% | 60.7 s, 76.0 s: 25% |
| 5413 | 51.5 s, 53.0 s: 3% | 68.9 s, 69.7 s: 1% |

The cause was not traced. Each pair ran in turn beside other work, and in seed 5412 the second night had half the rate from its first seconds, so the machine may have a part in it. It needs quiet cores.

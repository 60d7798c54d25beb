# A verdict counts right answers

**The problem.** One ruined night of 192 was released ([2101](bugs/2101-wrong-labels-on-a-hardly-learnt-task-were-released.md)). Swapped answers took banking77 from 21.5% right to 10.3%, while the mean loss fell by 1%.
It looked rare only because such a night is rare among the seeds: three devices released it a fifth to a third of the time. The same votes withheld one sound night in six of a task that is learnt but for 5% of wrong labels.

**The cause** of both is that loss and accuracy part. A version that has learnt wrong labels is less sure of everything, so it loses its few good answers and gains on its many bad ones. A version that has learnt its task is a little more or less sure each night, and gives the same answers.

**The choice.** The loss of a whole answer already says how likely it is. At half of the probability it is surely the answer that the version gives, and below that it counts in proportion (`rightness` in `model/votes.py`).

- A night waits if it loses over 3% of its right answers on examples of released nights, and over one point. Those are the vote's own two tolerances. Prose has no right answers to lose, so its loss alone decides, as before.
- A worse vote is forgiven if only answers that stay surely right make it so, the mean loss has not risen, and the votes rule out that it is far worse.

No message, record or device changed. [Releases](../docs/releases.md#measuring) has the rules. They came in `5ab97c18`, and the gate is about 60 lines longer for them.

## What each rule gains

Examples were drawn at random from the recorded versions of `benchmarks.quality.marked_nights`, and counted by the gate's own functions. The three figures are the percentages released by 3 devices that hold back 6 examples a night, 3 that hold back 16, and 10 that hold back 16.
They are of 300 to 1,000 draws, so a sound night's is good to 1 or 2 points.

| Released, % | Before | With the count of right answers | With forgiving alone | **With both** |
| --- | --- | --- | --- | --- |
| The ruined night of 2101 | 28, 19, 6 | 3.0, 0.2, 0 | 32, 25, 9 | **3.1, 0.2, 0** |
| The same, trained afresh | 33, 24, 10 | 6.6, 0.6, 0 | 35, 28, 14 | **6.6, 0.6, 0** |
| Sound banking77 | 95, 97, 99 | 93, 96, 99 | 96, 98, 100 | **93, 96, 99** |
| Sound CLINC150 | 98, 100, 100 | 95, 99, 100 | 98, 100, 100 | **95, 99, 100** |
| Sound noisy notes | 86, 86, 85 | 86, 86, 85 | 91, 96, 100 | **91, 96, 100** |
| The same, trained afresh | 84, 84, 80 | 84, 84, 80 | 92, 95, 100 | **92, 95, 100** |

The nights that were trained afresh (`--seed 1`) were not looked at until the rules were fixed. On them, the estimate was 14, 36, 45 and 56% where the true accuracy was 20, 40, 48 and 57%.

## Whole fleets

`python -m benchmarks.quality.verdicts` replays fleets of 3 to 40 devices with slow and absent voters, [as before](silence-is-not-consent.md#two-hundred-fleets).

| Nights released | Ruined | Sound, and all voters answer |
| --- | --- | --- |
| Seeds 300 to 499, before | 1 of 192 | 484 of 491 |
| Seeds 300 to 499 | **0 of 192** | **490 of 491** |
| Seeds 1000 to 1299, which were new | **0 of 297** | **759 of 765** |
| The first 200 seeds from 2000 that end on the night of 2101 | **0 of 145** | Not counted |

One sound night of the new seeds, on which some voters were unheard, was held (1219). On the noisy notes, tonight's 225 examples voted it 5.9% worse, and their mean loss rose by 4%. The rules for a hold did not change, and they do not ask whether the answers stayed right.

In the other 55 of those 200, the night before had waited. The release was then the first night's, which is 4.8% right, so the swapped answers beat it, and 35 were released. That is [the price of waiting](silence-is-not-consent.md#two-hundred-fleets), and it stays.

## What lost

| Option | Why not |
| --- | --- |
| Devices report whether each token was the likeliest | It was the first plan, and needs a field in the prediction, the vote and the device's memo. The true count is noisier than the probabilities: it released the fresh ruined night 12.1, 2.2 and 0% of the time, and only 95 and 98% of that task's sound nights with three devices, where the estimate released all |
| The plain probability of the right answer | It wanders with how sure the version is: by 5% on a sound night of the notes |
| Only surely right answers count | A hardly learnt task has too few. The fall was 0.19 of an example's spread, against 0.17 for the vote and 0.33 for the probability |
| Allow a fall of up to three points, as the vote does | Three points are a quarter of such a task's right answers. It released the ruined night 14, 4 and 0% of the time |
| Allow one point on every task | It finds no more, and releases 91% of CLINC150's sound nights with three small devices, against 95% |
| The mean of the devices' falls, unclipped | It halves the misses of three devices. But a twentieth of liars could then make every night wait |
| Forgive any rise in right answers | It released a night on which three answers in four went from certain to 67%, by 24 noisy examples. Hence the bound of "far worse" |

## What is left

Three devices with 36 examples of released nights still release such a night 3 to 7 times in 100. So few examples cannot tell 21% from 10% much better, and the manual says so.

One stronger sign was not tried. After wrong labels, the *release* should do far worse on tonight's examples than on earlier ones. Such a night could be made to show that it is no worse, where it now has the benefit of the doubt.
But new kinds of work give the same sign, and the recordings have no losses on swapped answers with which to measure either.

# The morning: releasing a version that nobody central can check

The four-night wait, `deserted`, inherited releases and the emulator's exemption have been removed: see [the release gate](release-gate.md).

**The problem.** A night of wrong labels took the held-out loss from 0.003 to 3.0, and was exported under a green dashboard. The
training loss had fallen as usual, and the operator has no examples. [Releases](../docs/releases.md) says what was built.

## What to measure on

| Option | |
| --- | --- |
| Each leg's first batch, which is unseen and free | It has tonight's labels, so a version that learnt wrong ones looks good. |
| Copies of examples that were trained | Costs no data, but rewards a version for memorizing them. |
| **A few examples held back, and kept for some nights** | Chosen. 8 of a day's 3,000 is 0.3%; of the 370 below it was 2%. |

They are a night's *newest* examples, not a random few: a device whose task drifted in the day ends in the new task's cluster, and
its morning's examples would count against that cluster. The price is that they are neighbours, and less varied than a sample.

A device measures both versions on the same examples, so the comparison is paired. The emulator holds nothing back unless it is
asked to, because a workload's night is defined to merge every usable example. So its speed figures leave measuring out.

## Wrong labels and a changed task look the same

On their first night nothing can tell them apart, so both are held, and only time or the operator decides. Three wrong guesses:

1. *Let old examples age out, and a real change is released by itself.* Neat, but after three bad nights the devices had nothing
   true left, so even an operator's rollback did not stop a fourth. And one bad night's examples went on counting against good
   versions. Now a device keeps only nights that were released, and the fourth contradicting night is an explicit outcome.
2. *A new cluster can be judged on its own examples.* The first test through the real commands failed because wrong labels
   **founded a cluster**, where there were no earlier nights to contradict. A cluster now inherits its parent's history. The cost
   is that a truly new task waits for the operator, or for four nights, if its devices get worse at their old one.
3. *A version that nobody measured is harmless to build on.* In a trial the devices trained the wrong labels into their old cluster and
   then all left it, so nobody measured it, and it would have met them with those labels when they came back. It is now set aside.

Still open: devices that take wrong labels into another *existing* cluster are caught only if that one has members of its own.

## Does it hold the right nights?

`benchmarks/quality/morning.py`, on honest long-tailed nights of the small model, at 68a96de, on a crowded machine. The raw lines are in
`benchmarks/results/morning.jsonl`. The truth is `fleettune score`, on 8,000 central examples that no device saw.

| 3 devices, night | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| True loss | 1.33 | 1.08 | 1.10 | 1.00 | **1.35** | 0.96 | 0.96 | **1.00** | 0.97 | 0.95 | 0.95 | 0.92 |
| Held | | | | | yes | | | yes | | | | |

I took the two holds for false alarms until I scored them. Both nights had really made the adapter worse, and with 24 new examples
a night the fleet saw it. It missed a rise of 0.02 on night 3. With 48 devices in 5 to 8 clusters, 2 of 30 versions were held, on 8 and
on 48 examples; I did not check whether those were truly worse. For the largest cluster the fleet said 0.81, 0.75, 0.71, 0.67 and 0.64,
where the truth was 0.84, 0.77, 0.72, 0.69 and 0.67.

With few examples, two standard errors excuse almost anything: rises of 0, 0, 5 and 7 pass. So what is put down to chance is
capped. A false hold costs one night's learning, and a false release reaches every device.

**Cost.** Measuring begins after the last version, so it adds nothing to the night's length. The last verdict came 0.5 to 1 s after the
close for 3 devices, and 42 to 103 s after it for the 48, whose nights took 230 to 325 s. The wait is for the slow devices, which
make two round trips for each example. Sending several at once would cut it; it was left, as minutes in a morning are cheap.

## The forecast

It divided the examples left by the fleet's pace, and a night's end belongs to its slowest devices. It now also takes each device's
own pace, from its latest legs. At five moments in each of the five nights above, as a multiple of the time that was really left:

| | Least | Median | Most | Within a factor of two |
| --- | --- | --- | --- | --- |
| By the fleet's pace | 0.07 | 0.25 | 3.5 | 7 of 25 |
| And by each device's | 0.15 | 1.01 | 1.7 | 24 of 25 |

The first try was up to six times too *long*: a slow device's leg lasts minutes, and its examples count as left until it ends.
Crediting the time in the present leg mended that; these are the same nights on which I found it. The one miss is early in the first
night, before any slow device has finished a leg, and `status` then says that some speeds are not known yet.

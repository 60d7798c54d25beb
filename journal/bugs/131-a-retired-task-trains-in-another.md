# 131. Retiring a task's only cluster puts its devices in another task's

**Mended.** `retire` no longer guesses which of its two uses is meant: it joins two clusters only with `--into`. What follows is how the guess failed.

**Showed.** After `fleettune retire` of a sound cluster, its task's examples trained in the nearest. That breaks the promises that each task trains in its own cluster, and that unrelated tasks are not united.

**Found by.** The promise check.

**Cause.** The nearest cluster always took the retired one's centres, however far it was, so that the retired one was [not founded again](41-declaring-a-task-undid-a-retirement.md).
The command has two uses, to be rid of an adapter and to join two groups, and took every call for the second.

**Fix.** The nearest is the heir only if it may do the same task. Otherwise there is none, and devices that go on with the work found a new cluster. They
[keep the retired adapter](92-a-spoilt-night-took-a-device-to-another-task.md) until that is no worse. `--into` joins two groups whatever their fingerprints say.
Declaring the retired name again is refused while such a successor is in use, since the task would have two clusters.

**What is left.** A small fleet founds clusters on the word of one or two devices, and so [cuts a task](121-a-growing-fleet-with-favourite-labels-was-cut-in-two.md) [in two](222-a-pair-of-depots-founded-no-cluster.md), which `retire` mends.
There the heir may be as far as depots can be, unless both clusters have names. Bug 41's case is such a fleet: it retires one of two labelling tasks of two devices each, and requires that they then
share a cluster. The test of what is left does the same and requires that they do not, so no rule passes both.

**Failed attempts.** The command retired such a cluster with no heir, and its devices founded a new one. In a stormy night of the promise check no example went astray.
But the new cluster began from another task's adapter, and was measured against the retired one's, which had had two nights: 0.81 against 0.51. So it was held, and its night's examples were set aside. That trades this bug for lost work. Such a night is [no longer held](181-a-retired-clusters-successor-was-held-for-good.md), which made the fix possible.

Then the command refused a cluster with devices, unless the operator named its heir. That broke what the documents promise of `retire`, and the cases of bugs [27](27-wrong-labels-founded-a-cluster.md) and 41,
which retire such a cluster to take a bad adapter off its devices, and to join two unlike groups. It was undone.

Joining two clusters only if both give labels was measured, and left to chance what the command does. Of 100 simulated fleets like bug 41's, noise hid the labels in 16, and in 6 of 100 larger ones it made labels of free text.

**Test.** `tests/coordinator/test_retiring.py`.

**Cost.** In a fleet of over ten, joining depots with no label in common now takes `--into`. A successor begins from the nearest task's adapter, and has to learn the work anew.
If too few devices do that work to found one, their examples wait as `fits_no_cluster` until it is declared.

# 119. A fleet of tiny devices never found its tasks

**A limit**: it needs the operator's word. Twelve fingerprints of eight examples have a mean whose noise is 1.0 long, and tasks lie 0.5 to 0.9 apart. Such devices now always train, and [are placed rightly once the tasks are declared](../census.md).

**Showed.** Thirty simulated devices of three tasks, with 3 to 10 examples a night each, shared one cluster for ten nights in all of eight fleets.

**Found by.** A developer at work on placement.

**Cause.** A fleet with no cluster gets one at once, and a device with too few examples takes the only cluster. Its examples are then trained each night, so it never
has the 16 whose fingerprint may propose a centre. The first centre is all noise, so no device can be sure that it is not its own.

**Fix.** None. Waiting for 16 would not do: by their noise, thirty such fingerprints part two tasks only at about 50 examples each. So devices
would have to wait a week, in fleets of one task too, or coordinators would have to keep fingerprints from night to night. With nine devices of 120 examples
among them, the same fleets misplaced nothing.

**Attempts that failed.** Both were simulated, on six such fleets over twelve nights.

- Summing each device's nightly fingerprints sums their noise too. No fleet found a second task.
- A device saved its examples up for one fingerprint, while it trained them, and said which centre its last 64 were nearest. With 32 to a fingerprint, one fleet found all three tasks. With 64,
  all did, on the tenth night. But three of six fleets of *one* labelling task were then cut in two or three, since the sketches that a device keeps do not have the labels that show an overlap.
  It was not kept. [Keeping those labels too](../small-fleets.md#devices-that-all-have-a-few-examples) halves the mixing, and is not built.

**Test.** `test_devices_that_all_have_a_few_examples_a_night_share_a_cluster_until_their_tasks_are_declared`.

**Cost.** None.

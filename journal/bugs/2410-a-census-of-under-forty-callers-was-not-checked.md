# 2410. A census of under forty callers was not checked

**Showed.** A fleet of 46 real devices had two labelling tasks. Its first census heard 27, and 12% of the examples trained in the other task's cluster.

**Found by.** A model that checked [the census](../checked-census.md), and had written none of it.

**Cause.** A fleet discovers its tasks if 40 devices are enrolled, and its census may begin with half of them. But the census was checked only if 40 had called.

**Fix.** The number of callers no longer decides. Whatever fleet is large enough to discover its tasks has its first census checked, and so also waits for the rest when in doubt.

These are twelve fleets of `benchmarks.clusters.discovery`, with three labelling tasks and the small model, on seeds 900 to 903. Each was cut to between 46 and 71 devices, of which half came only after the census. Figures are % of examples.

| Skew | Unchecked: right | mixed | Checked: right | mixed | waiting | cut |
| --- | --- | --- | --- | --- | --- | --- |
| Even | 70.7 | 29.4 | 95.7 | 4.3 | 0.0 | 0.0 |
| Depots | 91.5 | 8.3 | 94.7 | 0.1 | 2.8 | 2.4 |
| Dirichlet(0.1) | 93.9 | 5.6 | 86.7 | 3.6 | 5.0 | 4.7 |

**What is left** belongs to 2018. Two of the twelve still mixed 13 and 17%, and the others at most 0.5%. In a second run of the real fleet, 2.4% trained in the other task's cluster, and 374 examples waited.
Waiting for forty callers was the other option. But one absent device in a fleet of forty would then have cost a tenth of the window, and left the census unchecked all the same.

**Test.** `test_a_large_fleets_first_census_is_checked_though_under_forty_of_its_devices_are_in_it`.

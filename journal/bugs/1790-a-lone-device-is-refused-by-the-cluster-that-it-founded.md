# 1790. A lone device is refused by the cluster that it founded

**Found by.** A model tracing one failure of `test_a_file_that_is_rotated_as_it_is_read_is_trained_that_night`.

**Showed.** A fleet of one device with 40 examples founded a cluster, and was then refused as `fits_no_cluster`, on the next night too. It kept its examples. Fleets of two to four met the same.

**Cause.** Now and then noise makes a fingerprint's labels pass for free text. Its own devices said so in the census, which founded their cluster on that very centre all the same.

**Fix.** A census heeds them. If half of a group doubt the mean of most of their own fingerprints, it keeps the proposed centre that they chose.
If the founders of a first cluster reject every proposal, it gets a centre that says nothing, which the next group to join replaces. The bounds are those that the census already had.

| Devices | Examples each | Draws of the noise | Refused or cut in two by the second night, before | After |
| --- | --- | --- | --- | --- |
| 1 | 20 | 100,000 | 1 | 0 |
| 1 | 40 | 100,000 | 31 | 0 |
| 2 | 20 | 60,000 | 17 | 0 |
| 2 | 40 | 60,000 | 7 | 0 |
| 3 | 20 | 30,000 | 12 | 0 |
| 3 | 40 | 30,000 | 5 | 0 |
| 4 | 20 | 20,000 | 5 | 0 |
| 4 | 40 | 20,000 | 0 | 0 |

The work had seven labels. A draw was played in full if a mean of some of its fingerprints had 3 nats against it. Three of the lone device's were also run on real servers.
On public text, in 664 fleets of 1 to 40 devices, all of 1,687 censuses ended exactly as before.

| Also weighed | Why not |
| --- | --- |
| The device knows its own fingerprint among the centres | Not built: the same draws failed on the second night, with other examples, and with two devices |
| Leave a fingerprint out of the mean if its own device rejects it | Three devices of 20 were still refused in 3 draws, and four in 1, since only their mean was rejected |
| The empty fingerprint as the first centre | Work doubts it a little, so none ever replaced it, and a later task trained in that cluster |

**Cost.** In those draws the centre is noisier, or takes any work until the next census that hears a new fingerprint. [1870](1870-a-stored-centres-noise-refuses-its-own-task.md) is left.

**Test.** `test_devices_train_in_the_cluster_that_their_own_fingerprints_found_whatever_their_noise`, and the one after it.

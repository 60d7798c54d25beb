# 240. A retired cluster's successor was held for two sound nights, once newcomers outnumbered its old devices

**Showed.** After `retire`, one old device trained the successor, which was `unmeasured`. On the next night two new devices joined it. The version was held for being worse
than the retired weights, and the 323 saved examples of both nights were set aside.

**Found by.** A tester of the operator's commands, who was attacking [bug 181's fix](181-a-retired-clusters-successor-was-held-for-good.md).

**Cause.** A successor was known by its trainers' having come from a retired cluster. When most had not, it was still compared with the retired weights, which stood in for it.

**Fix.** A cluster for which retired weights stand in is a successor too.

**Test.** `test_so_they_do_once_newcomers_outnumber_its_old_devices`.

**Cost.** As bug 181's. A hold for noise still takes such a cluster's head to the weights that stand in.

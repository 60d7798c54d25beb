# 323. Tasks in different orders deadlocked

**Showed.** Three devices with the same three tasks each ended alone in a cluster that the others had left. All waited five minutes, and were refused.

**Found by.** A tester.

**Mended.** A device that waits for company rehearses for any earlier cluster. No wait runs out while the company is at work elsewhere, and a refusal in one cluster first lets the device train its others.

**Test.** `test_devices_that_each_end_in_a_cluster_which_the_others_have_left_all_finish`.

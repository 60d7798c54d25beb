# 421. Another task in the middle of a queue trained with its neighbours

**Showed.** 40 examples amid 600 of another task, or 100 amid 2,000, were not cut off in 95 to 100 of 100 queues, whether or not the tasks were declared.

**Cause.** A queue was only ever cut where its two sides differ, and a stretch in the middle moves neither side's mean.

**Fix.** The stretch least like the whole is also compared with its two neighbours. None of 1,000 such queues is missed, and 6 of 500 with 20 examples. Queues of one task are cut more often: 1.5% of those of 300 examples (0.6% before), and 3.8% of 2,000 (0.5%).

**Test.** `test_another_task_in_the_middle_of_a_queue_trains_in_its_own_cluster`.

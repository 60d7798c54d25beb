# 102. A few examples trained in another task's cluster

**Showed.** In a fleet's first seconds, the first caller of a second task trained in the first's cluster. And where a queue ended with three
examples of another task, five of the first task's went with them, and so did the device's `adapter`.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** A device that fitted no cluster waited six seconds, though waiting devices take up to twenty to hear of a round. A run was never
shorter than eight examples. And a device was left in the cluster of its last leg if the round closed before its last check-in.

**Fix.** Its waits count only once the fleet has had time to call. A change that shows at a run's end is then placed exactly. A device says
where its work belongs before it trains a few last examples elsewhere, and the ledger puts it back there when they are saved.

**Test.** `test_a_new_tasks_first_caller_waits_for_the_fleet_to_call_before_it_trains_in_another_task`, and
`test_a_few_last_examples_of_another_task_are_not_held_back_as_the_first_tasks`.

**Cost.** A device that fits no cluster begins up to twice `coordinator.idle_call_s` later. A check-in, its reply and `BacklogReport` each have
one more field. A task that only one device does still trains in the nearest cluster, as do one or two odd examples among many.

# 189. A task whose runs were never among the three longest was never released

**Showed.** Devices did two declared tasks in turns, in five files. The one with the shorter files trained and learnt every night, and "too few of its devices measured it".

**Found by.** A tester of the fixes to held-back examples.

**Cause.** A device held back examples from its three longest runs, whatever their tasks.

**Fix.** Each task's longest run comes first, up to `coordinator.held_back` tasks. Runs are of one task if they have the same name, or none and the same form.

**Test.** `test_so_has_one_whose_runs_are_all_shorter_than_three_others`.

**Cost.** With five tasks or more, a device holds back one example of each.

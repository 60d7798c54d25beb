# 461. A worker that was starting held up every cluster with a leg there

**Showed.** A worker was killed, and its successor was slow to load the model. In 120 s the cluster did not finish 72 examples, though another machine was well.

**Found by.** Carrying the test of a stuck split server over to the worker.

**Cause.** The socket takes connections before the worker answers. Orders waited there, and the split server's beats told the owner that they were being worked on.

**Fix.** Until a worker has given its status, a call to it fails at once, and the step goes on without it.

**Test.** `test_a_cluster_goes_on_without_a_holder_that_is_lost_and_whose_successor_sticks`, in `tests/split/test_long_steps.py`.

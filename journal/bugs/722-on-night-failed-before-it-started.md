# 722. `on_night` failed before it started, on about one night in ten

**Showed.** The coordinator logged "on_night has failed", the command's log was empty, and the command ran a minute late.

**Found by.** A model testing releases.

**Cause.** A child was tied to its parent by `preexec_fn`, which makes Python do a real fork. gRPC's handler for forks then aborted the child now and then. The tests turn that handler off, so they never met it.

**Fix.** The child ties itself to its parent, in a small script that then becomes the command. So Python uses `vfork`, which runs no handler.

**Test.** `test_a_child_starts_without_a_fork_of_its_parent_and_ends_with_it`.

**Cost.** One more start of a bare interpreter for each child.

# 817. A long `--kind` was never heard, and held every round open

**Found by** a model testing under stress.

**How it showed.** A device with a kind of 33 characters joined, never trained, and was called absent.

**Cause.** Only coordinators checked the kind, and their refusal named no option.

**Fix.** A device makes the same check as it starts, before it joins.

**Test.** `test_a_kind_that_coordinators_would_refuse_is_refused_as_the_device_starts`.

**Cost.** None.

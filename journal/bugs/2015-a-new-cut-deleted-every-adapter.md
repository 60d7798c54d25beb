# 2015. A change of the cut alone deleted every adapter

**Showed.** `rebase` with only `recipe.cut` changed began again from nothing, on devices too, and did not say that the scanners would no longer fit.

**Cause.** Only a higher rank was known to be harmless. But a version holds every layer's factors, wherever they were trained. No record had a device's memory.

**Fix.** A new cut keeps all. It is refused while an update of the old cut is carried, and ends any leg that is still open. Each backlog report has the device's memory, and `rebase` names those that would have too little, and stops unless given `--allow-unfit`.

**Wrong guess.** That the rules alone had to change. Two stored things depend on the cut. A version's lead has only the layers that were above it, and is now matched from the top. Its short copy has only those below it, so on real servers every leg at a higher cut was refused as malformed, without end. The split server now reads the whole version if the copy is too short.

**Test.** `test_another_cut_goes_on_from_the_adapter_and_leaves_the_devices_own_in_place` goes from cut 1 to 2 and back, with an audit. `tests/ops/operator/test_rebase_choices.py` holds the named devices to the coordinator's own plans, to the byte.

**Cost.** A layer that moves to the devices loses its lead, which is the part of the last steps that its version had yet to take in.

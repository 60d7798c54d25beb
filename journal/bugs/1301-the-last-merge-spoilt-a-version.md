# 1301. The last merge spoilt a version

**Found by.** A model testing the weights, as a lead: in one night of seven, a release was far behind its replica.

**Showed.** Three devices with 400 labelled notes each. In one real night of twelve, the last version had 29 of 32 right at a loss of 0.24. The others had 0.005 or less.

**Cause.** The last legs end together. Their updates moved the devices' layers as far as two of the replica's steps, however small their gradients were, and no step followed in which the replica could adapt.

**Fix.** A device's last update, or one of a leg that ended early, steps a quarter as far. Twelve such nights of twelve then ended at 0.001. [The figures](../a-nights-last-steps.md).

**Test.** `test_a_devices_last_update_moves_its_layers_a_quarter_as_far_since_no_step_may_follow_it`.

**Cost.** On free text a quarter for *every* update added 0.003 to the loss, in simulation. With answers of under four tokens the step shrinks less, since promise U16 gives each example one token.

# 2003. A turn that was marked as not to be trained was trained

**Found by** a model, from other trainers' public reports.

**How it showed.** A turn with `"trainable": false` or `"step_loss_mask": 0` was scored, with no word. A turn's `context` was dropped in the same way.

**Cause.** A turn's marks were a list of names, and any other field of a turn was passed over.

**Fix.** A turn's fields are [accounted for](../accounting-for-fields.md) as a line's are, so the next such name makes its line wait. Those two are read as `train`.

**Tests.** `test_a_line_with_any_unknown_field_in_a_turn_waits_until_that_is_passed_over` and `test_a_turn_that_is_marked_as_not_trainable_is_not_scored_whatever_is_passed_over`.

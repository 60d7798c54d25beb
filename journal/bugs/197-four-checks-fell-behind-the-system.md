# 197. The planner, the checker, the report and the audit each fell behind a change

**Found by.** The test suite.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `fleettune plan` made a night's versions 14% too small. | It counted 8 bits for the latest correlations, which had come to be stored in 16. | It counts 16. | `test_it_counts_a_version_with_all_that_is_stored_beside_it` |
| Check 1c failed a sound device with two tasks. | The device had queued one task's lines last, and its history did not say so. | A `read` event has the queue's `order` if lines were put off. The check then wants the tokens of exactly those lines, and none that was trained before. | `test_the_promises_hold_under_faults`, and the falsehood `train_a_line_that_was_put_off_twice` |
| The report gave that device more held-back examples than it had. | It took the most of any reading, though a second reading before the first update chooses them anew. | It takes the last reading at each position. | `test_the_promises_hold_under_faults` |
| Now and then the audit passed a replica that put no part of a step in its version at once. | It compared what was withheld after the lead had shrunk with the steps' whole lengths. In a short night the lead shrinks by over a quarter between versions. | A replica's `travelled` shrinks as its lead does, so the bound is tighter. | `test_what_an_audit_is_told_shows_a_step_that_is_wholly_withheld` |

**Cost.** `Lead.travelled` has a new meaning, and a `read` event may have one more field.

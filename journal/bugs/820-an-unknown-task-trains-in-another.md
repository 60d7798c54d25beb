# 820. Examples that named an unknown task were trained in another

**Showed.** Examples were added with `--task claims-2027`, and no task had that name. They were trained in the nearest cluster and counted as saved. The device logged a warning.

**Found by.** A model testing the known issues.

**Cause.** `Chooser` placed examples with an unknown name by what they are like. Under `privacy.epsilon` they went to the only cluster.

**Fix.** They are no part of the night's backlog until a task has that name. The device reports their number and the name, and `status` shows both.

**Not chosen.** Refusing them as `fits_no_cluster` ends the device's night, so one misspelt batch would have kept its other examples from a census, or from waiting for company.

**Test.** `tests/device/test_unknown_tasks.py`.

**Cost.** Three fields in the protocol and two in the ledger. A fleet that names tasks which nobody has declared no longer trains those examples, and nor does one whose task was retired with no heir.

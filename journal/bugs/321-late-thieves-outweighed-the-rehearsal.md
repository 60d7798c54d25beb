# 321. Late thieves outweighed the rehearsal

**Showed.** A tenth of a fleet that came last took banking77 from 76 to 53% right, and the night was released.

**Found by.** `benchmarks/robustness/thieves.py`.

**Mended.** Latecomers get a ninth of each step, and stop when the rehearsal does. [What they still cost](../latecomers.md) is a stated limit.

**Test.** `test_latecomers_that_are_company_for_each_other_do_not_outlast_the_rehearsal`.

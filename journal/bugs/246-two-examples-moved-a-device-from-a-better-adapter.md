# 246. Two examples moved a device from a retired cluster's adapter to a worse one

**Open** in part: where only one or two devices measure.

[The fix for those that had not measured](225-a-retirement-moved-devices-that-had-not-measured.md) left it.

**Showed.** A task was retired, and its devices went on with 40 lines a night, of which two were held back. On the second night one or two of five moved, in three runs of three, while their peers stayed.
One went from 58 right answers of 100 to 37.

**Found by.** A tester of the fixes.

**Cause.** Each device moved unless its own examples showed a large or a certain rise, which two examples often miss.

**Fix.** One with under four examples of that night also waits while those that use the same adapter, taken together, measure a rise of more than the usual tolerance, certain or not.

**Test.** `test_nor_does_one_whose_few_examples_miss_the_harm_that_its_peers_measure`.

**Cost.** Chance can put a move to an adapter that is as good off by some nights. `status` names the devices, and `fleettune release` moves them.
It is still a sample: where only one or two such devices measure, their few examples are all the evidence, and can miss a harm. `test_nor_does_one_that_is_alone_and_whose_earlier_nights_showed_the_harm` is expected to fail. Keeping earlier nights' evidence was not tried.

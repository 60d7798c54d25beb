# 246. Two examples moved a device from a retired cluster's adapter to a worse one

[The fix for those that had not measured](225-a-retirement-moved-devices-that-had-not-measured.md) left it.

**Showed.** A task was retired, and its devices went on with 40 lines a night, of which two were held back. On the second night one or two of five moved, in three runs of three, while their peers stayed.
One went from 58 right answers of 100 to 37.

**Found by.** A tester of the fixes.

**Cause.** Each device moved unless its own examples showed a large or a certain rise, which two examples often miss.

**Fix.** One with under four examples of that night also waits while those that use the same adapter, taken together, measure a rise of more than the usual tolerance, certain or not.

**Second fix.** Where only one or two such devices measured, their few examples were still all the evidence. A verdict now carries their last eight rises on to the next.
Until they have measured eight, and while those show a rise on the whole, such a device stays. That holds for a cluster that they have founded since, too.

**Test.** `test_nor_does_one_whose_few_examples_miss_the_harm_that_its_peers_measure`, and the two after it.

**Cost.** A lone device that holds two examples back moves on its fourth night at the earliest, and chance can put a move to an adapter that is as good off further. `status` names the devices,
and `fleettune release` moves them. Eight examples are still a sample, as those of any verdict are. `Review` has one more field.

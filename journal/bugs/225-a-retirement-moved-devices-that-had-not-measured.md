# 225. A retirement gave devices that had not measured a far worse adapter

[Bug 182's fix](182-a-retirement-moved-a-fleet-with-no-comparison.md) missed it.

**Showed.** A task was retired, and its devices trained in the nearest. One measured that cluster's version at a loss of 10.1 against its own 1.5, and kept its adapter. Two that did not measure were given that version,
in two runs of two. One had three new lines and so held none back, and the other was switched off before the close.

**Found by.** A tester of the operator's commands.

**Cause.** A guest from a retired cluster moved unless its own report spoke against the version.

**Fix.** One with no report of tonight's work goes by those that use the same adapter, as it does on later nights, and stays if none has measured. It still follows a new cluster's first verdict, which compares with the retired adapter.

Running the case again showed a second hole: the device that measured moved too, at a loss of 9.2 against 1.2. Only its two examples of that night were looked at, and two seldom make a rise certain.
A large rise now keeps it, certain or not, and a guest with few examples of that night counts its earlier ones too.

**Test.** `test_one_of_them_that_does_not_measure_goes_by_those_that_do`, and the one after it.

**Cost.** If none of a retired cluster's devices ever holds an example back, they keep its adapter until `fleettune release`. `status` names them. One unlucky answer among a few can put a move off by a night.

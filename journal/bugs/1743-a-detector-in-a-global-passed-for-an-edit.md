# 1743. A detector in a global passed for an edit

**Found by.** A model testing the fixes of bugs 1433 and 1562.

**Showed.** A finder that was never edited loaded its detector into a global. On the process's second night all held-back examples were erased, and the night was not released.

**Cause.** The hashes followed what globals held at that moment, which is no fact about the code.

**Fix.** They follow only what the module defines under that very name, which running it does not change.

**Left.** A new closure over a cell that an earlier one has filled is still taken for an edit, once in a process.

**Test.** `test_a_function_that_loads_its_detector_into_a_global_is_not_taken_for_an_edited_one`.

**Cost.** A lambda in a global is a variable, so an edit to it is not seen (1433).

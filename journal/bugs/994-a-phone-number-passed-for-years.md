# 994. A phone number passed for a range of years

**Found by** a model reading the fix of 1132.

**How it showed.** `2034-1567` was not replaced. And a rule with a huge count of repeats raised `OverflowError`.

**Cause.** Any two years counted as a range. `re` has a second kind of error.

**Fix.** A range must rise, and both errors are refused in one line.

**Test.** The last two in `tests/device/test_spellings.py`.

**Cost.** None. A number that is spelt as a rising range, such as `2012-2019`, still stays.

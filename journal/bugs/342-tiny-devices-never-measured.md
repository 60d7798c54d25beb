# 342. A fleet with under five examples a device never had a night measured

**Cause.** Examples to hold back were counted afresh each night, and rounded to none.

**Fix.** The count runs on from night to night. A device with one example a night still holds none back, since only an update confirms the choice.

**Test.** `test_a_device_with_a_few_examples_a_night_soon_holds_one_back_and_then_about_one_in_twenty`.

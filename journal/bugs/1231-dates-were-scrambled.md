# 1231. The rule `phone` scrambled some dates, times and decimals

**Found by.** A model testing the device.

**Showed.** `01.01.2027-05.01.2027`, `12. 11. 2027`, `January 4 2027 10 am`, `04.01.27 14.30` and `1234.5678` got random digits, though the manual spared dates and decimals.

**Cause.** The pattern of dates lacked those forms.

**Fix.** The first three stay, unless other digits adjoin them.

**Cost.** A phone number that is typed exactly as such a date stays too.

**Left.** The last two are still scrambled. And a phone number that is typed exactly as one of the first three stays.

**No fix.** `06.12.27 14.30` is a date with its time, and a French mobile number with one gap typed as a space. `3234.5678` is a decimal, and a Danish or a Brazilian number. Each pair is the same bytes, of which one must be learnt and the other must not, as in bug 1077. A scrambled date is counted in `status`, and the operator can take the rule out. A number that an adapter has learnt cannot be taken back. So they are hidden, and the manual says so.

**Test.** `test_a_range_of_dates_a_spaced_date_and_a_date_before_its_hour_stay` and `test_a_phone_number_that_is_partly_like_a_date_or_a_decimal_is_hidden_whole`. `test_a_date_with_a_dotted_time_and_a_decimal_of_four_places_stay` is expected to fail, and the second test would if it passed.

**Cost.** None.

**Closed in 0.4.0.** The operator gives [the regions, and is asked](../numbering-plans.md) before a night that a rule may have spoilt is released. `tests/device/test_numbering_plans.py` and `test_rule_counts.py` replace the expected failures.

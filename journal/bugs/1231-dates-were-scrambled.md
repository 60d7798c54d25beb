# 1231. The rule `phone` scrambled some dates, times and decimals

**Found by.** A model testing the device.

**Showed.** `01.01.2027-05.01.2027`, `12. 11. 2027`, `January 4 2027 10 am`, `04.01.27 14.30` and `1234.5678` got random digits, though the manual spared dates and decimals.

**Cause.** The pattern of dates lacked those forms.

**Fix.** The first three stay, unless other digits adjoin them.

**Cost.** A phone number that is typed exactly as such a date stays too.

**Left.** The last two are also how a French and a Brazilian number may be typed, so they are hidden, as in bug 1077. The manual says so.

**Test.** `test_a_range_of_dates_a_spaced_date_and_a_date_before_its_hour_stay`, `test_a_phone_number_that_is_partly_like_a_date_or_a_decimal_is_hidden_whole`.

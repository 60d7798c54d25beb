# 561. Devices that waited for a slot were refused as latecomers

**Showed.** 155 of 1,600 devices with 20 examples each, which had all called at the start, were refused with `no_company`.

**Found by.** Reading the rules of company with 100,000 devices in mind, and then [a real night](../hundred-thousand.md#a-crowd-is-no-latecomer).

**Mended.** Devices at work that outnumber the reserve, and 2% of their cluster, are one another's company.

**Test.** `test_devices_that_outnumber_the_reserve_and_the_last_few_are_no_latecomers`.

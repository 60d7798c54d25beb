# 242. Under a cap with room for one download a night, the same task always had it

**Showed.** Adapters of 1 MB, a cap of 1.9 MB, and two tasks that were both released each night. After seven nights two devices had six downloads of one task, and none of the other.

**Found by.** A tester of the clients.

**Cause.** A device fetches the lowest number first, since a higher one would shut it out. The task that ends its night first always has the lowest, and the other's release was replaced before its turn.

**Fix.** If the cap cannot pay for all the downloads that are due, the device begins with the task whose copy is oldest. A close renumbers an idle release that is below any other cluster's, so the one that was passed over can be fetched then.

**Test.** `test_two_tasks_take_turns_under_a_cap_that_has_room_for_one_download_a_night` and `test_a_release_that_a_device_may_have_passed_over_for_a_later_one_is_numbered_anew_though_nobody_trains`.

**Cost.** A capped device with several releases due makes one more small call for each. A release that is passed over waits for the next close.

# 1820. A paused device that was revoked forgot nothing

**Found by.** A model testing devices.

**Showed.** A revoked device that started under `--not-now` called, was refused as revoked, and kept 160 texts and its held-back examples for as long as its pause lasted.

**Cause.** The call that says a pause needs no answer, so its refusal was dropped unread. So were those of a stop, of holdings, and of the hello beside an update.

**Fix.** Each of the four now forgets if it is refused as revoked, and then goes on as before.

**Test.** `test_a_device_forgets_if_it_is_refused_as_revoked_where_it_needs_no_answer`.

**Cost.** None.

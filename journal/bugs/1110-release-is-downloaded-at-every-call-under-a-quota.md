# 1110. Under a disk quota, a release was downloaded again at every call

**Showed.** By reading, and then in a test.

**Found by.** A model mending the byte cap.

**Cause.** A device backs off if a try that failed had downloaded something. Nothing noted that it had.

**Fix.** Each piece does.

**Test.** `test_a_release_for_which_a_quota_has_no_room_is_downloaded_ever_more_rarely` in `tests/device/test_state_folder.py`.

**Cost.** None.

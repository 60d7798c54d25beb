# 796. Retries pass the byte cap

**Showed.** A link dropped each connection after 230 KB, and a download passed `--mb-a-night`. A device with no room for the model called every 20 s, whatever its cap.

**Found by.** A model testing devices, on `66e4b0a1`.

**Cause.** `Servers.fetch` asks the cap once, and `_ask_coordinator` repeats the call without asking. The retry after a full disk does not go through `Servers.rest`, which spaces calls under a cap.

**Open.** No fix was tried.

**Test.** An expected failure in `tests/device/test_open_bugs.py`, for the link. The full disk has no test.

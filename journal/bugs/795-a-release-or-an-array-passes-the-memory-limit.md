# 795. A release, or a JSON array, passes `--memory-mb`

**Showed.** With a limit of 130 MB, an array of 7 MB took a device to 150 MB. It was then refused as too small. Another device took nearly twice its limit to unpack a release of rank 128.

**Found by.** A model testing devices, on `66e4b0a1`.

**Cause.** An array is parsed whole, and its text is held several times. A release is gathered whole, copied, and serialized in memory. No plan counts either.

**Open.** No fix was tried.

**Test.** An expected failure in `tests/device/test_open_bugs.py`, for the array. It holds what the reading allocates to `MEMORY_SLACK`, and does not measure the whole process. The release has no test.

# 72. Broken lines above trained ones were never counted

**Showed.** 100 bad lines on top of a trained file were left out in silence, and the device was done.

**Found by.** The review of `850ef65`.

**Cause.** Any bad line before a trained one was taken to have been counted already.

**Fix.** The inventory keeps a hash of each bad line of the last reading that led to an acknowledgement. Only those are
passed over.

**Then:** copies of a bad line were numbered within their file, so those of one file passed for another's, which had been counted. They are numbered across the folder.

**Test.** `tests/device/test_once.py`, `test_bad_lines_are_counted_wherever_...`.

**Cost.** The inventory's file has a new format, with 8 bytes for each bad line.

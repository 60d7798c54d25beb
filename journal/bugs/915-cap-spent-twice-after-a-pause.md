# 915. A device that is paused in mid-download spends its byte cap twice

**Showed.** With `--mb-a-night 30`, and a pause over the opening of a round, a device moved 53.7 MB in that round. One that was restarted before it went on moved 28.3 MB.

**Found by.** A model testing devices.

**Cause.** The download goes on with no hello, and spends the rest of the old round's cap. The next hello starts the count at 0.

**Fix.** Each piece of a download, and each ticket to measure with, names the latest round, and the count begins again with the first reply that names a new one. A download that merely outlasts a round had the same fault, so asking after a pause would not have done. A hello before each piece was dropped too: it can be held for seconds while a verdict is awaited. What `fetch` and `ask` spend now counts against the round that they hear of, and not the last that the device heard of.

**Test.** `test_a_download_that_outlasts_a_round_keeps_to_the_next_rounds_cap` and the test after it, in `tests/device/test_byte_cap.py`.

**Cost.** A field in four replies. Bug 1357 has the rest.

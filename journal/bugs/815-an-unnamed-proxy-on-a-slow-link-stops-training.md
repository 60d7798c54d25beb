# 815. Behind a TCP proxy on a slow link, a device never trains

**Showed.** A proxy took a device's bytes at once and passed them on at 25 KB/s. Each request that took over 8 s was given up as silence. Nothing was saved.

**Found by.** A model testing slow links.

**Cause.** A device asks for signs of life among the pieces of a request only if `https_proxy` is set. Otherwise its ping waits behind the request.

**Fix.** Every request of more than one frame asks for them.

**Test.** `test_a_request_that_an_unnamed_proxy_passes_on_slowly_is_answered` in `tests/wire/test_liveness.py`.

**Cost.** 9 bytes up, and one small packet down, for each 64 KB of a request. Its time was not measured.

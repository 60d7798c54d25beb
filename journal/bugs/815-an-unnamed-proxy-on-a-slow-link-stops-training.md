# 815. Behind a TCP proxy on a slow link, a device never trains

**Showed.** A proxy took a device's bytes at once and passed them on at 25 KB/s. Each request that took over 8 s was given up as silence. Nothing was saved.

**Found by.** A model testing slow links.

**Cause.** A device asks for signs of life among the pieces of a request only if `https_proxy` is set. Otherwise its ping waits behind the request.

**Open.** No fix was tried. It trains if `https_proxy` names the proxy.

**Test.** An expected failure in `tests/coordinator/test_open_bugs.py`.

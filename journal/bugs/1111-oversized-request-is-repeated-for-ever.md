# 1111. A request that was too large for its server was repeated for ever

**Showed.** By reading, and then against a real gRPC server. No sound device is known to send one.

**Found by.** A model testing devices.

**Cause.** gRPC refuses such a request with the status that a crowded server uses, so the device waited and tried again.

**Fix.** The link tells the two apart by gRPC's message, and takes this for a refusal as `malformed`.

**Test.** `test_a_request_that_is_too_large_for_its_server_is_refused_for_good` in `tests/wire/test_liveness.py`.

**Cost.** None.

# 901. The death of a proxy's machine cuts the legs that go through it

**Showed.** One of two proxies lost its power in mid-leg. Each device behind it gave up its leg 8 s later, without trying the other. Stored passes were handed in, and no example was lost.

**Found by.** A model testing the core, on `66e4b0a1`.

**Cause.** The silence counts towards a leg's time for retries, so a silent line is never dialled again.

**Fix.** After 5 s of silence a device asks a coordinator about the server, as before, but now through another proxy. It then dials the split server afresh, within the same 2 s. If the server shakes hands, only the line is dead, and the leg repeats its call. Simply dialling again after the 8 s would have lengthened the stall after a split server's own death.

**Test.** `test_a_call_goes_on_through_the_other_proxy_only_if_the_server_answers_there` in `tests/wire/test_liveness.py`.

**Cost.** One handshake for each silence. The leg still stands still for 8 s.

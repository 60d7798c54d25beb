# 901. The death of a proxy's machine cuts the legs that go through it

**Showed.** One of two proxies lost its power in mid-leg. Each device behind it gave up its leg 8 s later, without trying the other. Stored passes were handed in, and no example was lost.

**Found by.** A model testing the core, on `66e4b0a1`.

**Cause.** The silence counts towards a leg's time for retries, so a silent line is never dialled again.

**Open.** Dialling again would lengthen the stall after a split server's own death, which is to be under 10 s. A device would have to tell the two apart.

**Test.** An expected failure in `tests/wire/test_addresses.py`.

# 988. In the promise check, a clock that was set back broke every call between servers

**Found by** a model a model running the full tests.

**How it showed.** F17 failed once: the fleet saved nothing for 62 s. Two more runs stalled too, one for 55 s, and so did a run of 0.2.0. No owner whose clock was behind took a step.

**Cause.** The fault was the check's. It moved Python's clock and not that of gRPC's core, so each deadline was five hours past. So the check had never shown that an owner with such a clock works. The first guess, that the new terms caused takeovers, was wrong: listing the ended legs beside each machine's skew showed the sign.

**Fix.** gRPC's Python half gets the true clock too. Certificates are therefore still checked against the true time.

**Test.** `test_a_machine_whose_clock_is_set_back_can_still_make_a_call`.

**Cost.** None.

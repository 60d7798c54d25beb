# 950. A replaced machine that comes back stops its sound successor

**Showed.** Machine A was repaired and given its name back, after its stand-in B had frozen. B woke, and A's servers stopped.

**Found by.** A model testing the fix of bug 704.

**Cause.** A machine kept its first term for ever. A copy of its folder had the same one.

**Fix.** A machine renews its term at each start at which it has the server's address.

**Left.** Behind NAT it cannot see that, so the runbook has the operator delete the file. An old machine that has the address again as it boots takes the name.

**Test.** `test_only_a_machine_that_has_the_servers_address_renews_its_term`.

**Cost.** One look-up of the host's name at each start.

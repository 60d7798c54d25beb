# 953. A replaced machine that boots again stops its successor for good

**Showed.** Machine A lost power, and B got its name. A booted, with that name still in its own hosts file. B's servers stopped, and stayed so after A was switched off.

**Found by.** A model testing the fix of bug 950.

**Cause.** A machine asked its own resolver whether it had the name, and `up` took one verdict as final.

**Fix.** A starting server listens on its port and asks, over the bus, to be called. Servers on other machines call the address in their deployment file, and it renews its term only if a call arrives.
`up` repeats that check for a replaced server, and starts it again once a call arrives or nobody has beaten under its name for 14 s. It does so even if the server was replaced while starting. See [the design](../sums-carry-their-passes.md#terms).

**Left.** While the successor is down, an old machine that is still on runs its servers, though nobody reaches them.
While other machines disagree about a name, its two machines take turns. If there is no other machine to call it, the one that was set up last has the name while it runs.

**Test.** `tests/ops/launch/test_name_check.py`.

**Cost.** On several machines, each start takes a call from every coordinator and aggregator and two split servers, and up to 1 s longer if none arrives.

# 704. A replaced machine that wakes gets work, and owns a cluster beside its successor

**Showed.** Tickets were given for the old split server, and two aggregators began 4 to 6 replicas in 100 s, in one term.

**Found by.** A model testing the weights on several machines.

**Cause.** The roster kept the latest heartbeat of each name, and an aggregator owned whatever its name did.

**Fix.** Each process has a term: where the log stood when its machine last started that server and was reached by its name, or else first did, and when it started itself. Only the later term is heard, and whoever hears the earlier tells it to stop. `up` does not start it again while its successor has the name. A cluster belongs to a name and a term, so a new process takes it over, and the ledger rejects the old one's versions. See [the design](../sums-carry-their-passes.md#terms).

At first the machine's part was never renewed. A model testing the fix went back to a repaired machine, and its frozen stand-in woke and stopped it.

**Left.** See [bug 953](953-replaced-machine-boots-again.md).

**Test.** `tests/store/test_succession.py`, and the promise check's night `replaced`.

**Cost.** A file `term` in each server's folder, a record at each split server's start, and a `Takeover` when an aggregator restarts. `Takeover` and `Cluster` have a new field.

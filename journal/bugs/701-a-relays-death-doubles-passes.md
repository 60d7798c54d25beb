# 701. The death of a split server that passes orders on puts others' passes in a step twice

**Showed.** With twelve split servers, one was killed. The next predictions matched only with one to four passes counted twice. `audit` passed.

**Found by.** A model testing the weights on several machines.

**Cause.** The tree sent the same `Step` to the rest of the branch, which ran it again. A leg was sent back, and its pass joined the same sum under the same key. The sum kept its keys in a set, which hid the second.

**Fix.** A split server takes a step once, and answers a repeat with the first one's result. A slot serves only the latest step to name it, a sum admits a key once and lists its keys, and a worker refuses any order that is overtaken on its lane. See [the design](../sums-carry-their-passes.md).

**Test.** `tests/aggregator/test_step_protocol.py`: the cases with unanswered, doubled and late orders.

**Cost.** None beyond bug 700's.

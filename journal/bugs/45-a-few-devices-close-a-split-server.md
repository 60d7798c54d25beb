# 45. A few devices close a split server, or keep their slots all night

**Showed.** 21 devices that sent empty passes kept everyone from a server of 541 slots. One that repeated its `Open` kept its slot.

**Cause.** An empty pass waited for a step like any other, and counted as a queue for as long as its leg had taken no step. Any call at all counted as life.

**Fix.** A pass of the wrong size is refused at once. A leg counts as newly queued only until a step first takes its pass, and is not waited for if its device's
last leg there took no step. Only a request that moves the leg on counts as life. A leg whose passes keep getting no gradient may only close.

**Test.** `tests/split/test_idlers.py`.

**Cost.** None.

# 1106. Rehearsal used unsaved examples, and could end a night

**Found by.** A model that read the code.

**Showed.** The examples of a refused update were offered for rehearsal, which is for saved ones. And a device that waited for company stopped for the night if it was too small to rehearse in another cluster.

**Cause.** Examples joined the repertoire before the answer. Only the rehearsal after a night caught `too_small`.

**Fix.** They join once they are saved, and both catch it.

**Test.** `tests/device/test_repertoire.py`, with stand-in servers.

**Cost.** None.

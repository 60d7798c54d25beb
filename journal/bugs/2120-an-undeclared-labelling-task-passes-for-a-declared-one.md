# 2120. An undeclared labelling task passes for a declared one

**Found by.** A model measuring declared tasks on public text.

**Showed.** With six of seven public tasks declared, 57% of the seventh's examples passed for one of them, and did not wait. Release 0.3.0 has the same odds.

**Cause.** A device's odds allow for a depot with labels of its own, so other labels of the same length are no clear sign of another task. Only a first census tests for answers in common.

**Fix.** None yet. A declared task's examples are the operator's, so a declaration could keep the hashes of their answers. A run with many labels, and none of those, could then wait by an exact test.

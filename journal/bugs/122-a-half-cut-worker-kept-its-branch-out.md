# 122. A half-cut worker kept its whole branch out of every step

**Showed.** With more split servers than a step's tree has branches, one that the owner could reach but that could not reach the others kept those below it
out of every step, for as long as it had a leg. Their legs would end, and their devices be sent there again.

**Found by.** A developer at work on stalls.

**Cause.** A worker gave its place to the next only if it did not answer. This one answered, with its own part alone.

**Fix.** A sum names the workers that were called in vain, and those above call them directly for the next five minutes.

**Test.** `tests/split/test_half_cut.py`.

**Cost.** A new field in a sum. During such a cut the owner sends the weights to more workers, and every five minutes they miss a step.

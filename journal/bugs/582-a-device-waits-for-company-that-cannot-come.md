# 582. A device waits five minutes for company that cannot come

**Showed.** A fleet of nine saved nothing for 300 s, with no fault. A cluster had two devices. The slow one finished, and was told that its rehearsal was not needed.
The other then waited 285 s for company. Three more waited for its second task's examples, to found their cluster. There one device had four legs in 40 s before any other had one. All was saved by the close.

**Found by.** The promise check, seed 1105, as a breach of F2 and F3.

**Cause.** Not traced. The three strays named the first cluster as their nearest, and may have been counted as its devices.

**Fix.** None tried.

**Test.** None. The run was `make promises SEED=1105 OPTIONS='--devices 9 --examples 100 --nights early,epochs,window,blackout --set privacy.replace=phone'`.

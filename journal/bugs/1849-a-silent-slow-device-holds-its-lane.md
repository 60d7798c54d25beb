# 1849. A slow device that falls silent holds its lane for one step

**Found by.** A model testing the operator's commands.

**Showed.** A slow device was stopped between a forward pass and its gradient. The other slow device had one step of 27 s, where its steps take 6.4 s. Quick devices' steps stayed under a second.

**Cause.** A lane's step waits for each gradient until its patience ends. Until then a silent device looks like a slow one, for which the lane exists.

**Fix.** None was tried. It costs time once, and no example.

**It is now a limit.** With [one lane](../one-lane.md) a step waits for that device 1.4 times its own turnaround, or 2 s, and not a lane's 30 usual turnarounds. But the whole cluster waits. A wait of over 2 s is paid for from the cluster's budget, and lasts 30 s at most.

# Servers say how much they want

**The problem.** In a night of 40,000 devices the split servers were 49% busy while the median device waited 253 s for a slot, and each coordinator
used 1.8 cores. A device estimated its link, a coordinator predicted from that the share of a server that its leg would take, and four patches kept
coordinators from racing. Each pass of the scheduler read every leg.

**What replaced it.** A split server looks at its own idle time and says how many more legs it wants. A coordinator sends that many, less those on their way.
Paces, duties, `load`, homes, courtesy, light slots, the cap on legs and the forecaster are gone, and `slots` is only an optional limit.

## Options

- **One coordinator for each server** avoids races. But devices choose their coordinator, so one with no server of its own would starve its callers.
- **A rule in the ledger** that rejects a leg for a full server makes races harmless, and puts a guess among the promises.
- **No rule** was kept. All coordinators see a new leg within some milliseconds, and a race only sends a server a leg or two too many, which wait.

## Keeping it from running away

A worker also idles while it waits for the slowest worker of a step. If it answered that with more legs it would become the slowest, and
steps would lengthen without end. So a step takes forward passes for a set window, the same for all, and a server that left passes behind wants none.
The window is the devices' usual turnaround and a half, or twice the owner's own overhead if that is more. Both are observed.

## Servers that devices cannot reach

Such a server is idle, so it wants the most. But its heartbeat also names the legs that it has opened. One that has let a leg go unopened, and has opened none
since, is sent one device at a time. Legs on their way are counted by device, or a few devices that took ticket after ticket could hold every place.

## Waiting

A coordinator holds the 256 most urgent callers. The rest are sent away for a random time, such that they come back twice as fast as legs have been
starting that night. The night's mean is used, since the rate of the last seconds is far too high at the opening and zero in an outage.

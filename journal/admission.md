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
steps would lengthen without end. So a step takes forward passes for a set window, the same for all, and passes that it left behind count against what a server wants.
The window is the devices' usual turnaround and a half, or the owner's own overhead if that is more. Both are observed. Serving every waiting pass instead
gave 12,500 examples a second against 11,000, but steps of 1.5 s against 1.1, and a night learns by its steps. Legs that have yet to start count in the same way:
without that, a server whose devices were short of processor time took 443 of them.

## A veto that starved the servers

At first a server with *any* pass left behind wanted no legs. Timed alternately against the second design, with 3,200 devices of 250 examples, that gave **0.67 times** its rate.
Slow devices go first, so their lanes fill. A slow lane steps seldom, but had the quick lane's window, which holds only a few of its large passes. So there was always one left behind,
and for half a minute at a time six servers stood 4% busy while 512 devices waited. Nights with more examples for each device had hidden it.

| On a busy machine, [one run each](../benchmarks/results/busy-servers/admission-trials); the first was stopped early, and profiled for 20 s | Busy, in mid-night | Examples a second |
| --- | --- | --- |
| The veto | 4 to 70% | 2,400 |
| Left-behind passes are counted, slow lanes' are not, and those have a longer window | 78% | 4,100 |
| **... and a server aims at no idle time, not a tenth** | **85%** | **4,250** |

A server asks in proportion to its idle time, so it settles below its aim, and the constant could go. The same trace showed the three clusters training one after another:
devices were ranked by their passes, and a small cluster's passes are smaller. They are now ranked against their own cluster's usual pass. [The timings](../benchmarks/results/busy-servers/README.md) have the raw figures.

## Servers that devices cannot reach

Such a server is idle, so it wants the most. But its heartbeat also names the legs that it has opened. One that has let a leg go unopened, and has opened none
since, is sent one device at a time. Legs on their way are counted by device, or a few devices that took ticket after ticket could hold every place.

## Waiting

A coordinator holds the 256 most urgent callers. The rest are sent away for a random time, such that they come back twice as fast as legs have been
starting that night. The night's mean is used, since the rate of the last seconds is far too high at the opening and zero in an outage.

## The rules in detail

Nothing is forecast. Each split server says in its heartbeat how many more legs it wants: some while it has idle time, and none
once it is busy or out of memory. Passes that find no room in a step count against that. Any coordinator fills that, less the devices that are
on their way. It keeps a place for 3 s. A server at which devices do not arrive is sent one at a time, until one does.

A cluster begins with [a roll call](../docs/learning.md#the-allowance), since its passes and its allowance go by the count.
Every device gets a short first leg before any gets a second, so a night that has room for those leaves out no task for being small.
Then the device that needs longest goes first, for about half of what it has left. So a cluster's devices take turns and finish together.
One that has had several times the usual number of legs goes last, whatever it claims.

A flood waits on the devices. A coordinator holds a bounded number of callers and tells the rest when to call again. Beyond
a bounded number of connections, new ones wait before their handshake, each address in its turn, for the place of one that is doing no work.
If there is none they are closed, and their devices back off. An owner that is
behind with its sums sends new updates on to its peers.

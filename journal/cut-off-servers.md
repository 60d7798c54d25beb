# A split server that its owner cannot reach

A failed server may stall a working device for 10 s. [The promise check](promise-check.md) measured 16.5 to 22 s where a split server was cut off from other servers.

## Causes and changes

1. **It held each `Forward`, with signs of life, for 15 s after the last roll call.** It now ends a leg that nothing has named for 12 looks, about 6 s, but only if it has a second fact:
   it reaches no majority of the store, or an aggregator's beat names it as `unanswering`. An election leaves two links up, so it ends no leg. Looks are counted, not seconds, so a pause of its own costs one.
   The price: an outage of the whole store ends legs after 6 s, not 15. Simply shortening the 15 s was not tried, since roll calls can be 6 s apart with nothing wrong.
2. **With only its ports cut it still beat, and was sent more devices,** 8 s each, as late as 12 s into the fault. Coordinators now leave out the servers that an owner names, unless those are all.
   The aggregator sends each an empty roll call every second, since no step would find out that it is back.
3. **With the first mended, the `Recount` took 7 s.** Its hold of 2 s began after the wait for the ledger, so it outlasted the device's 3 s. The next aggregator held it again, and the device then asked once more.
   The hold now counts from the call's arrival, and the device looks at the clock after the answer.

## Runs

The promise rig: the small model, seed 803, nine devices, two workers with two split servers each, on three cores of a host at a load of about 100. Only these faults were struck, for 22 s each and 10 s apart.
Each figure is one fault's longest wait, in seconds, from a gradient or a hand-in to the next. They are too few for a percentile.

| | Before | With 1 and 2 | With all |
| --- | --- | --- | --- |
| A worker's machine cut off from the other servers | 18.3 | 13.3 | 10.7, 7.9, 9.8 |
| The machines parted, with a worker on each side | | | 12.6 |
| The machines parted, with both workers away from the store | 22.8 | | 28.2 |
| A split server's port for servers cut | 15.8 | 6.3 | 6.2 |
| Both its ports cut | 9.1 | 1.7 | 12.2 |

## What still takes over 10 s

- **10.7.** A device whose `Open` was refused for want of the store repeats it for seconds, and then backs off. Another, on the sound machine, waited 10.4 s for a step: not traced.
- **12.6.** The leg ended only after 9.6 s, probably because an owner on the same side named it until it had itself missed the store. The `Recount` then waited 2 s for passes that were lost.
- **12.2.** A device on a sound server was dismissed for want of company. Its wait began 3 s before the fault. The others waited at most 9.0 s.
- **28.2.** No worker could reach the store, so nothing can train for the fault's 22 s. The first step afterwards took 5 s, against 0.2 s in the run before: not traced.

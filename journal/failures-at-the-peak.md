# Failures at the peak, on SmolLM2

A failed server may stall a working device for 10 s. [Only the small model had been timed](cut-off-servers.md), and not for every role.

## Method

`python -m benchmarks.robustness.stalls run FOLDER --model SmolLM2-135M`. Five network namespaces run `fleettune up`: three with a store node, a coordinator and an aggregator each, and two with a worker of two engines.
Eight real devices train two tasks, with no link delays. All share six cores of a busy host, with disks in memory. A wait runs from a device's answered gradient or hand-in to its next, so it includes a sound step.

**`recipe.batch` is 4, not the shipped 16.** With 16 the longest wait on these cores was 5.7 s with no fault, and no fault was timed. A stall includes parts of two steps, so it would then pass 10 s.

Faults come one at a time, at the busiest server of their role. A pause or a cut lasts 20 s, and a killed worker's machine stays off as long. `fleettune up` restarts any other.
A cut takes the server's whole machine, so it often strikes an owner and the ledger's leader together. The blob node is a store node that does not lead.
In mid-leg a device needs neither the store nor a coordinator, so `--closing` strikes as some leg ends.

## The longest wait, in seconds

| | Killed, before | After | Paused, before | After | Cut off, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Engine | 1.6 | 1.7 | 1.8 | 1.7 | | |
| Worker's machine | **10.8** | 4.8 to 5.3 (3 strikes) | **10.9** | 6.6 to 8.7 (6) | **14.9** | 7.0 to 9.5 (6) |
| The same, cut from servers only | | | | | **11.9** | 7.5 to 8.2 (3) |
| One split server | 5.2 | 5.4 | 8.7 | 7.1 | | |
| Aggregator | 4.6 | 4.9, 4.2 | 4.8 | 4.5, 5.7 | **12.7** | 8.7, 8.5 |
| The same, cut from servers only | | | | | **10.9** | 8.5 |
| Coordinator | 1.6 | 1.7, 1.9 | 9.4 | 2.0, 6.0 | 9.7 | 7.6, 7.3 |
| Blob node | 2.1 | 2.2, 2.4 | 2.7 | 1.7, 4.6 | 9.9 | 7.1, 7.4 |
| Ledger's leader | 2.1 | 1.5, 3.9 | 1.4 | 2.0, 6.4 | 2.0 | 9.2, 7.0 |

"Before" is one night (seed 1). "After" is all three that were run with every change: that one again, one with `--closing` (seed 2; the second of two figures), and one of eleven worker faults (seed 3).
A hub's cut costs more when it also has an owner, which is chance.

| | Count | Median | 99th percentile | Longest |
| --- | --- | --- | --- | --- |
| Waits with no fault, after | 1,109 | 1.0 | 1.7 | 2.3 |
| All waits under faults, before | 3,345 | 1.1 | 8.3 | 14.9 |
| After | 10,803 | 1.1 | 6.9 | 9.5 |
| Each device's longest under each strike, before | 168 | 2.1 | 13.3 | 14.9 |
| After | 376 | 5.1 | **9.1** | **9.5** |

**10 s is no bound.** An election takes 4 to 9 s, and an owner that is lost with the leader is replaced only after it, so about 11 s is possible. Link delays and a large fleet were not tried.

## Causes and changes

They were timed in groups. Each one's gain is read from the calls in the traces.

| Cause | Change | Gain |
| --- | --- | --- |
| A device waited 8 s for a silent server | After 5 s, or 2 s of dialling, it asks a coordinator, and gives up if the heartbeats have stopped too | 3 s |
| `Recount` was held 2 s for passes that were lost, and might then be asked again | The aggregator has the owner end the leg, as a check-in does, and says that the count is final | A killed worker: 10.8 to 5.9 s |
| A standby counted its 2.8 s only from the end of an election | If it heard two store nodes throughout, and not the owner, the election's time counts | 2.8 s |
| An owner waited out one worker's silence twice: a recount asked for a version just before the step failed, and that `Read` took its own 5 s | Every call to a holder ends once one has failed and it has no heartbeats | Up to 5 s, in two strikes of three |
| An owner rests for as long as its last version took. One took 8 s as a store node came back, so closing legs waited 12.9 s | It goes by the shorter of the last two | 8 s by arithmetic; seen once |
| A device backed off further for each leg that it lost with nothing stored, up to 10 s, though it had trained in between | A leg that had a gradient begins the count again | Eleven worker faults in a row: 17.4 to 8.6 s |

The 8 s were not simply shortened, since a device's own link may be what is silent. A server whose loop stands still for 5 s does now lose its devices, where it took 8; its owner already gave it up after 5.
Only a device that has had a leg asks, so that a round's first flood is not swelled, and only in the first half of a byte cap. The emulator's devices do not ask.

## What failed

- **The owner gave a split server up after 3 silent beats if its heartbeats had stopped** ("Give up a silent server sooner if its heartbeats have stopped too"; taken out in "Wait out a lost worker's silence once").
  It saved a second at best, and stalls of 10.7 and 11.6 s remained. It also left a loaded holder less slack.
- **A wrong guess:** I blamed those on a second call to the worker's other split server, and closed that way. The next run had 12.7 and 13.5 s. The second silence began at 4.7 s, with the recount.
- **One strike of each kind hid the back-off.** It showed only when one role was struck again and again.

## Towards five seconds

The aim became 5 s at the 99th percentile. **It is missed.** Single strikes on workers and split servers now come under it, but not where a worker is cut off from the servers alone, or an owner's whole machine is cut off.

Shorter limits alone would make a busy server look dead. So each early verdict still needs two facts, and the second now goes by the server's own record:

- A server's heartbeats have stopped once twice their longest recent gap has passed, within 2.2 and 4 s. One that is busy, or is heard by a busy listener, thus keeps the 4 s that it had.
- A device in a leg pings after 2 s, and asks a coordinator after 3. If that has lost the server too, the device does not dial it again. The price is twice the pings during a long wait.
- An owner gives up a worker after two silent beats, if its heartbeats have stopped. The worker's other silent split servers go with it, so that the next step does not wait for them.

The small model, eight devices and one engine for each worker, on three cores of a busy machine: `stalls run FOLDER --examples 10000 --engines 1`. A sound wait was 0.3 s, and 0.9 at most.
Each figure is one strike's longest wait in seconds. They are too few for a percentile, and this is far from a full load.

| | To a gradient or a hand-in: before | After | From gradient to gradient: before | After |
| --- | --- | --- | --- | --- |
| A worker killed | | 4.0 | | 4.5 |
| A worker paused | 9.5 | 3.3 | 9.8 | **6.0** |
| A worker cut off | 5.8 | 3.8 | 6.2 | Not read |
| A split server paused | 5.6 | 3.7 | 6.1 | 4.4 |
| A worker cut off from servers only | | **6.3** | | **6.7** |
| An owner paused | 3.8 | Unchanged | 3.8 | |
| An owner's machine cut off | | **8.8** | | **8.8** |

- **9.5** began 3 s before its strike, and 4 s after the other worker's cut had healed. From the strike itself it was 6.5. That earlier stall was not traced, and the later run ended too soon after its cut to show it.
- **6.0** has a check-in that was held for 2 s, probably since the one engine that was left asked for no more legs.
- **6.3** is the 6 s for which a split server keeps legs that no order names. It still answers its devices' pings.
- **8.8** is probably an election, which nothing shortens: NATS's 4 to 9 s are constants, and a takeover needs a write. A new generation of the two other nodes might be quicker, and was not tried.

A takeover still waits 4 s. It has only one fact to go by, and a false one loses a cluster's unstored steps.

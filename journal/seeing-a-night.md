# Seeing a night

## Who answers `status`

**The problem.** Late in a night of 40,000 devices, `fleettune status` gave no answer in 20 s. It loaded a snapshot and replayed up to 200,000
records, only to reach a state that every coordinator already held. The bar is 5 s at any moment.

| Option | Why, or why not |
| --- | --- |
| More snapshots | Not built. No new code, but five times the snapshots' writes all night for a command that is seldom run, and the time still grows with the fleet. |
| A server sends its state | Not built. The whole state crosses the store for each question, and it lacks the pace, which is history. |
| An aggregator answers | Not built. It clocks its clusters' steps, so a third of a second there stalls every device. |
| **A coordinator answers** | It adds up each record as it applies it, and works out the rest only when asked. The answer is a few kilobytes. |

The question goes over the store's bus, so it needs no new port and only the operator's keys. It names the log's end, and a coordinator that is
behind waits up to a second before it answers, so the first answer is a current one; if it is not, `status` says so. Servers' health is still
heard by the command itself: a second subscription to every heartbeat would cost a coordinator all night. With no coordinator up, the command
reads the ledger from the newest snapshot, as slowly as before. The dashboard still follows the ledger itself, since it writes the night's report.

**Measured** by `benchmarks/control_plane/status.py`, on a busy machine: a real store and coordinator, and 360,000 made-up records of 40,000
devices in three minutes, about ten times a real night's pace. No device calls, so the coordinator is less busy than in a real night.
[The raw figures](../benchmarks/results/status.jsonl).

| | Calls | Median | Longest |
| --- | --- | --- | --- |
| Replaying the ledger | 8 | 3.9 s, and rising with each call | 6.5 s; the ninth had not answered two minutes later |
| Asking, in the same night | 38 | 2.7 s | 3.6 s |
| Asking, on the one replica's records | 37 | 2.9 s | 3.5 s |

Of that, 2.5 s is starting Python and listening for heartbeats. A coordinator spends 11 microseconds more on a record (19 against 8), which is
0.2% of a core at 200 records a second, and 0.2 to 0.4 s on a question, in which it answers no device. That grows with the fleet: at 400,000
devices it would come near the 4 s after which its peers take it for dead, so it [has since moved to a thread](tenfold.md).

I did not find out why the ninth call hung. Replay alone does not explain it. The loop that polls the store used `asyncio.wait_for`, which in Python
3.11 can swallow the cancellation that ends the command, so that is gone too.

## The report reads the ledger

A real night's report used to be made by inventing a history for each device and an empty emulation around them, so it showed zero bytes and
zero faults as if they had been measured. Now `ops/console` makes a report from the ledger alone, and `lab/report` adds what only devices and the emulator
know. A figure that was not measured is absent.

- **Busy share.** A role's processor seconds count the network's work too, and cover the whole night, tail and all. So the controller samples the
  running totals in the split servers' heartbeats, which it hears from any number of machines anyway. The report reads them at the moment when 95%
  of the examples were in. A lost heartbeat only delays its share, and a dead server counts as neither busy nor idle.
- **What a fault costs a device.** The older `pause_s` stopped counting when a device left the failed server. In one run it said 11 s, where a device
  that had lost its leg then queued, and took no step for 44 s. `without_progress` counts from one finished step or acknowledgement to the next. A queue
  for slots makes such gaps with no fault at all, so it also gives the figure without devices that were only queueing, and for the minute before.

## The charts

The fingerprint map scattered each device at random about its cluster's centre, because no device's fingerprint is kept. Real positions would mean
keeping them, for a picture. It is now a bar for each cluster, with its devices and how many moved in.

A loss falls from 7 to 0.7 in a night's first tenth, so on a scale from zero the rest was a flat line. A logarithmic scale alone would give a fall from
0.8 to 0.7 a twentieth of the height. So the scale is also fitted to the second half, and the lines may enter from above. With a version every second,
most hold one update, and the line was that device's noise: each point is now the median of at least nine.

## `evaluate`

It took examples one at a time. Now each core takes a batch of eight, in threads that share the weights. On SmolLM2 with examples of 70 tokens, on a busy
machine, one run each: 3.1 examples a second before; now 5.1 on one core, 16 on four and 21 on eight. The losses agree to 3e-6.

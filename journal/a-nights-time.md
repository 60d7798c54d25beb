# Where a night's time goes, with one worker

**The problem.** [The worker](one-worker.md) ran the night of 96 devices on SmolLM2-135M only twice as fast as 0.1.0, and its engines were half idle.
`python -m benchmarks.speed.timeline` now records each engine's jobs and each device's calls, and gives every idle moment a cause.

## Two machines that are both called EPYC

The split servers took 1,230 core-seconds on the machine for comparisons, and 450 on the one where we build. We first suspected memory bandwidth and page faults.
The first is a Zen 3, which has no VNNI, and the second a Zen 5. So compare figures only within one processor.

On the Zen 3, Flower with compiled PEFT at rank 8 did 1,019 tokens a second with batches of 8, and 1,070 with 16. With 32, some of its clients failed. That is one warm round each, in float32, since that processor has no bfloat16.

## One task, no link delays

Seconds of the mean engine, of 28, on 32 quiet Zen 3 cores. Each row adds one change to the last, and is one run with seed 5. The first row's source gave 2,744, 2,756 and 2,759 tokens a second in three other runs, which started 2 s sooner.

| | Tokens a second | Passes | Optimizer, and idle in it | Idle while others compute | Idle for devices | Start and end | Steps | Loss |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The worker | 2,681 | 41.5 | 4.0 | 17.9 | 10.5 | 5.1 | 71 | 2.401 |
| Passes dealt once no more are coming | 3,103 | 40.5 | 4.1 | 17.9 | 3.0 | 2.8 | 76 | |
| Fractional pass sizes, and the last receipt at once | 3,354 | 38.7 | 3.9 | 15.2 | 2.4 | 3.1 | 67 | 2.409 |
| Legs halved only while others wait | 3,369 | 40.8 | 3.7 | 13.3 | 1.6 | 3.7 | 65 | 2.406 |

- **Dealing.** The head waited for a pass of every leg that a step named, or for half a product's time. A leg that was closing sends none, so most steps waited. Split servers now say how many will not come.
  Groups were also counted by the last step's size, which left up to 6 engines without one.
- **Fractions.** A pass of 1.4 examples was rounded to 1, and one of 1.6 to 2. So devices took from 40 to 95 passes, and the last fifth of the steps were nearly empty. A ticket now has the mean, and the device rounds up and down in turn.
- **The last receipt.** Rehearsers counted as working, so a night's last leg could wait 10 s for its version. It did in two of three nights on a loaded machine, and in none on the quiet one.
- **Two legs for three** saves a third of the updates and versions. Its gain in time is within the noise, so "Halve what a device has left only while others wait for a turn" was taken out again.

### Not built

Dealing the real passes of that night, longest first, leaves the busiest of 28 engines with 1.12 times the mean rows. The measured ratio of times is 1.3. We think that the rest is twin hyperthreads, and have not shown it.

- **Passes evened by tokens** on the device gave 1.12 again in that simulation, and 1.10 if a pass may exceed its ticket's batch by one.
- **A cost for each scored row and each pass** would change a group's weight by a few percent.
- **Cores that share one product** could gain that 12% at most, and need a barrier in each of 400 products.

## Three tasks, real links and slow devices

300 devices with 96 examples each, of which 15% of the scanners are ten times slower. On a loaded Zen 5, 95% of the examples were saved after 183 s, and the night took 367 s.
The rest was the largest slow devices, whose links carry 0.3 to 0.7 Mbit/s. Two things there were ours:

- **A slow device's first light pass was late twice**, and took 94 to 141 s where the next took 20 to 35. Its lane was chosen by a pass of a twelfth the size. Then that lane took the pass again, though it had proved too long.
  The owner now scales the device's time by its plan, and only the last lane takes a pass that is known to be too slow for it. In a night of 40 devices, the four slowest were then never late on the light plan, and their first such passes took 20 to 34 s.
- **An engine took a slow pass of up to 2,048 positions between a usual group's two trips**, so the usual step waited for seconds. An engine is now set apart for such a job, once its usual groups are done.

On the Zen 3, with seed 13 and one run each:

| | The night | 95% saved | The median device | Engines busy |
| --- | --- | --- | --- | --- |
| With the first change | 275 s | 191 s | 153 s | 44% |
| With both | 303 s | 200 s | 164 s | 46% |

In the second run the host's other tenants made every product 15% slower. So **setting engines apart has shown no gain**, and "Set no engine apart for a slow device's long pass" took it out.
The aim of 70% is missed. Even until 95% is saved the engines are busy for only about 60% of the time, since each step waits for several trips over the links. The servers took 26 to 30 GB.

## Later single runs, on the Zen 3 with seed 13

- **With [the light owner](a-light-owner.md) and [the new kernels](engine-roofline.md)**, the night of 96 devices did 3,628 tokens a second on 28 engines, and 3,971 on 32. The first had the busier host. The emulator still takes 28.
- **The small model at 3,200 devices**, with three tasks, real links and slow devices, took 278 s, and 0.1.0 took 266 s. It saved 95% after 191 s against 214, so its tail is longer. Its losses were 2.186, 3.562 and 2.425, against 2.224, 3.568 and 2.439. Both hosts were busy.

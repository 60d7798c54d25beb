# The figures of this release

Each target, the runs behind it, and what was not measured. Release 0.1.0 is commit `82db1b2`, and **the first version** is `f504c53`.
**Only a figure that says so is of the final source**: two mistakes in a build script, [told below](#what-went-wrong), used up the time for the rest.

## The targets

| Target | Result | |
| --- | --- | --- |
| SmolLM2-135M, 96 devices: 5 times 0.1.0 | 2.8 times on the final source, and 2.9 to 3.3 a day before | Missed |
| ... at a loss no more than 0.02 worse | 2.451 to 2.457, against 2.453 to 2.454 | Met |
| ... twice Flower at its best | 3.3 times on the final source, and 2.0 to 3.6 a day before | Met, but not timed in turn |
| Three tasks, 300 devices with links: 70% of the engines' own rate | Engines [44 and 46% busy](a-nights-time.md#three-tasks-real-links-and-slow-devices) | Missed |
| A pilot's servers in 3 GB | [2.1 to 2.5 GB](a-light-owner.md) on a few cores. On 32, 6.3 GB without the kernels | Not shown on 32 cores |
| SmolLM2-360M: the same shares | 1,329 tokens a second, with engines 58% busy, in one run | Missed; 0.1.0 not run |
| Examples of 500 tokens | | Not measured |
| The small model at 3,200 devices: no slower | [278 s against 266](a-nights-time.md#later-single-runs-on-the-zen-3-with-seed-13), in one run each | Missed |
| ... and learning no less | Losses 0.006 to 0.038 lower, in those runs | Met |
| ... and 80% data efficiency | Last [58 to 65%](figures-before-0.1.0.md), before 0.1.0 | Not measured |
| 320 devices on real text: loss no worse than 0.1.0 | 0.006 worse on one task and 0.004 better on two | Level, without links or kernels |
| A scanner at 1B: 600 MB on its link to train | 569 MB, and 316 MB of memory | Met |
| 400,000 tokens a second to four stand-ins for GPUs | Last [102,000 on six cores](feeding-the-engines.md) | Not measured on 32 |

## SmolLM2-135M, beside 0.1.0 and Flower

On 32 Zen 3 cores, which have no VNNI, in a virtual machine that ran nothing else. Its host had other tenants.

```sh
fleettune workload W --code --declare --tasks python=1 --devices 96 --examples 96 --heldout 1000 \
    --no-links --slow 0 --silent 0 --drift 0 --broken 0 --window 3600 --seed 17
fleettune emulate W --out R --no-capture --model HuggingFaceTB/SmolLM2-135M-Instruct
fleettune audit R && fleettune score R --losses-only
```

**On the final source**, as it was at "Say that slow devices' delay missed on one seed of three", before the GPU's new engine was merged. One pair, with seed 29, and no breach in either audit:

| | Tokens a second | For each server core | The night | Split servers busy | Examples | Loss |
| --- | --- | --- | --- | --- | --- | --- |
| Ours, whose servers took 5.9 GB | 3,565 | 124.5 | 70 s | 65% | 9,930 | 2.463 |
| 0.1.0 | 1,289 | 43.8 | 195 s | 31% | 9,931 | Not scored |

At "Count only one file's held-back examples in the test of two files", a day before the final source, in turn:

| Tokens a second | First pair, on a busy host | Second | Third |
| --- | --- | --- | --- |
| 0.1.0 | 742 | 1,149 | 1,230 |
| Ours | 2,169 | 3,824 | 3,665 |

There our servers took 5.7 GB. The night on 360M was of that source too. Flower with compiled PEFT did [1,019 and 1,070](a-nights-time.md) on another machine of that kind, with another seed.

**We merged 8,481 examples, and 0.1.0 merged 8,484**, both in full. A like pair of nights on the small model merged 8,480 and 8,482. There, two devices each held back one more example
for validation, and merged plus held back was equal in both. So nothing was lost.

## The small model at 320 devices, without the kernels

**These ran on numpy alone, by mistake, so the speeds are not those of a usual installation.** One run each, in one Zen 3 machine, with no breach in any audit.
Ours is "Give the replayed night an aggregator for each task". The workload is as above, but with all three tasks, `--devices 320 --examples 300 --heldout 3000 --seed 23`,
and `--code-folder` for /usr/include and the standard library.

| | Tokens a second | For each server core | Loss: C, prose, Python | Data efficiency |
| --- | --- | --- | --- | --- |
| The first version, which finds its own tasks | 67,419 | 2,490 | 2.706, 3.696, 2.708 | (10), 44, (22)% |
| 0.1.0, perhaps on a busier host | 30,524 | 1,111 | 2.251, 3.596, 2.501 | 98, (108), 90% |
| Ours | 44,698 | 1,761 | 2.257, 3.592, 2.497 | 95, (113), 93% |

Brackets mean extrapolated. The [references](../docs/scoring.md) were trained with the kernels, on an equal copy of the workload, by AdamW at 0.004. An untuned rate can only flatter the fleet.
On a quarter, half and all of the data their losses were 2.525, 2.384 and 2.241 for C; 3.768, 3.680 and 3.602 for prose; and 2.689, 2.580 and 2.482 for Python.
Each task is taken to have merged the fleet's share of its examples: 97.3%, or all in the first version.

With links and slow devices, [an earlier pair](company.md) on Python gave 2.729 against 2.757. That was not repeated.

## A scanner at 1B

`python -m benchmarks.speed.real_size FOLDER --window 1200`, once, on one core, with random weights. The source is that of the three pairs, with "Set no engine apart for a slow device's long pass".

The scanner's memory peaked at **316 MB**, of 537 allowed; the tablet's at 324 and the box's at 310. Its sockets' bytes for 248 examples on the light plan, scaled to 3,000, are 330 MB up and 239 down: **569 MB**.
Measuring adds 13 MB. It fetched no release in that round; one was 45 MB before. Before 0.1.0 the figures were 313 and 549.

## What went wrong

To save three minutes of each build, I rewrote the script that installs the versions side by side. I tried its nights at a tiny size, but in an environment that was already built.

- **It did not install the package**, whose version the coordinator reads. Coordinators kept ending, and our nights trained next to nothing for 50 minutes. The script neither stopped at the first failure nor showed it.
  0.1.0's three nights of 320 devices with 900 examples, on ten cores each, outlasted its limit of 450 s.
- **Then it built no kernels**, since its setuptools was too old and its errors were discarded. For a while I took the halved speed for a regression or a slow host.

The second attempt's other runs, all without kernels: the night of 96 devices did 1,609 tokens a second on 28 engines and 1,477 on 32, with 8.1 and 8.5 GB. A pilot of 12 devices without links did 423, with 6.3 GB on 28 engines.
The night of 1,500 replaying devices was stopped after 76 s, for lack of time.

So the emulator keeps 28 engines. Setting engines apart for long passes had shown no gain in its one pair of runs, and was removed without another.

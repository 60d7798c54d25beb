# Checks of the work on scale

A model that wrote none of the code tried the changes since `48ebc51c`, on three cores of a machine whose load was about 75.
[The list of promises](../docs/promises.md) still has the five, and each row keeps its words but F5, whose bounds became tighter. No run lost an example, trained one twice, or put an update in two versions.

| What changed | What it could break | Rows |
| --- | --- | --- |
| A budget for slow passes, half of the legs in a step, and orders that name only changes | A gradient moves other weights, a pass counts twice, or a slow device starves | G1, G4, G7, U22, F4, F5 |
| Updates and lists are stored in batches | An update is acknowledged before it is durable, or is merged twice | U1, U2, U15, F8, F21 |
| A split server has its own TLS and HTTP/2 | A narrow or broken link loses a leg, or a stranger gets in | F15, S1, S3, S6 |
| Labelling work needs known answers, and a census waits in doubt | Work trains in another task's cluster, or waits unasked | D2, D5, R10, R17 |
| Merged exports, `model_gguf` and `ask --remote` | An answer differs, a cap is passed, or a withdrawn version answers | V4, D6, R4 |

## What it found

| Find | Now |
| --- | --- |
| 2410. A fleet of 40 to 79 devices finds its tasks by default, and its first census may begin once half have called. It was checked only if 40 had. See [below](#the-census) | Mended in `d502a841` |
| [2411](bugs/2411-a-declared-task-leaves-the-census-unchecked.md). A task that is declared while a census waits in doubt leaves it unchecked | Open |
| F17 was no longer listed as broken. In the scenario of 1643, nothing was stored for 80 s | The list says so again |
| `make promises` with `--old-python` could not start, since it gave 0.3.0 a new setting | Mended in `8d86c39a` |
| From `524b7547` on, every test of the simulated fleet failed, for a field that its stand-in lacked | Mended in `d5ff9ce3` |
| `plan` named the cap that the first task needed, 40 MB, where another needed 70 | Mended |
| The dashboard showed 24.5 MB for a device whose link had carried 48.1, with the base model's GGUF file | A limit |

## The promise check

Each run ended with the calm night `last`.

| Seed | Source | Nights | Devices | Faults | Examples | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 8001 | `26fadb9b` | storm | 10 | 33 | 3,554 | Held |
| 8002 | `b05f9000` | storm, flood | 10 | 37 | 8,484 | Held |
| 8003 | `580d0ee7` | relays | 12 | 52 | 23,808 | Held |
| 8004 | `fd81ad0b` | blobs, restore | 9 | 46 | 4,886 | Held |

Three runs came later. Engines were killed while they shared products, with 38 faults, and that held. On `a38fc86a`, the night `closed` and an emulated night of 40 devices held, and so did a split server that was killed and paused during a vote.
Seed 8005, an upgrade from 0.3.0, was reported as broken. The checker had missed that release's predictions. With that mended in `1999d2db`, five flags remained, all on slow steps that 0.3.0 took before the upgrade.

Two emulated nights had one task, and a quarter of their devices were slow. Others were late, silent, deaf, wiped or hostile. Engines, split servers, owners, coordinators and store nodes failed. The audit and `python -m tests.promises check` judged them.

| Seed | Source | Devices | Faults planned | Steps with several passes of a leg | Result |
| --- | --- | --- | --- | --- | --- |
| 8101 | `db4fcdf7`'s batches, before they were rebased | 24 | 12 | 2 of 107 | Both held |
| 8102 | `facacfdf` | 70 | 10 | 10 of 77 | Both held. Every normal device was merged in full, and every slow one in part |

## The census

These had the real commands, 46 devices and the small model. The two tasks were questions from BANKING77 and CLINC150, with 26 and 30 labels.

| Labels on a device | What happened | Clusters | Examples in the other task's |
| --- | --- | --- | --- |
| All | Six devices were absent, so just 40 were counted | 2 | 0 of 2,280 |
| Four | Five were absent, `idle_call_s` was 1, and the coordinator was killed twice. The census began when 27 had called, unchecked | 4 | 255 of 2,137 |

Those two differ in several ways, so they do not say how much a check would have saved. That the second went unchecked followed from the rule, by which a fleet of 46 with seven devices off was never checked.

The first fleet went on for two nights, with the shipped `any_labels`. On the second, the six late devices, a wiped one and three with a third task all waited, and `status` asked. After its advice, every line counted once, in its own task's cluster.

## By the manual

| Trial | Source | Result |
| --- | --- | --- |
| 0.3.0 has one found and one declared labelling task, and is upgraded | `26fadb9b` | Its devices go on, and so does a wiped one. A new device waits, also beside the task that 0.3.0 declared, as the changelog says. `--any-labels` lets it train |
| Links of 12 KB/s, chopped bytes, stalls of 12 s and 22 resets, with a paused split server | `b05f9000` | All 1,260 lines count once, and the split server logs no error |
| `plan`, with real samples and with eight mistakes | `26fadb9b` | It prints the manual's example. Each mistake gets one line |
| Two nights of SmolLM2-135M on bank questions, with the dashboard and the reports | `b05f9000` | They lead with the accuracy, 0 to 87.5 to 92.5%, as `open` says it |
| `export --merged`, and with `--gguf` in Ollama | The same | Each gives PEFT's answer to all 40 questions |
| `model_gguf` of 145 MB under a cap of 120 MB, on a device that is killed | The same | No night passes the cap. The file is whole after the second, with the right hash |
| `ask --remote` from four devices of two tasks, while the split server is killed and paused and the coordinator is killed | `facacfdf` | All 480 answers equal the local ones. A withdrawn version and a revoked device are refused |

## Tests that check less

The names of 14 tests had gone by `e1c1b432`, and each has a successor. These became less strict.

| Test | What it no longer holds |
| --- | --- |
| `test_every_device_trains_on_when_links_between_workers_become_slow` | As an expected failure it asked for progress within 60 s. It now sleeps for 120 s first |
| The two tests of very slow devices that were deleted | A device of 8 s had to store three passes in 80 s. It now stores one, and five in 320 s. No simulated fleet has a device of over 2.5 s that shares the budget with another |
| `test_a_slow_devices_passes_are_in_the_same_steps_as_quick_ones` | Three steps, where it was a third of them |
| `test_a_large_clusters_steps_close_at_their_quota_and_every_device_has_its_turns` | It leaves out the steps with a slow pass |
| The test that a slow leg on the full plan may only close | It may now take four passes first, where it took one, as `test_a_slow_device_on_the_full_plan_may_take_four_steps_and_then_only_close` holds |
| The expected failures of 474 and 1066 | Each now asserts another remedy. A round still waits for a silent device at its cap, which calls again sooner. A restore still forgets a pause, and `status` says that it may have |
| `benchmarks.deployment.gpu_nights` | It passes if the gap in loss *may* be within 0.01, so more noise passes more. `quality.twin_nights` holds the bound, without servers |
| The rig, the emulator and the tests' servers | Where they discover tasks they set `any_labels`, so no fault meets the shipped rule for a found cluster. Only the rig's upgrade night lacks it |

The dawdlers' bounds and Qwen 3.5's epsilon are stricter than they were. The 75 chats of `test_declared_tasks.py`, where there were 60, are right: the other 15 used to train in the wrong task.

## Not tried

- `make promises` as it is shipped, with 30 devices and six nights. No run of the rig had a case of F5, F10, F12, F17 or F22.
- A store with a long log whose pair gives way to three (2470), which was only read.
- More voters than a split server has sessions, a GPU, or over 70 devices.

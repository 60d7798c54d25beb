# Limits of the verdict that were looked at again

[The verdict](two-decisions.md) misses some harm, and stops some sound nights. Four remedies were weighed. None became the default.

## Holding back twice as many examples

An earlier replay found that this wins every column. That was measured again with `python -m benchmarks.quality.held_back --draws 200`: three ungated devices, 160 examples each for twelve nights, on the small model.
Each version was marked on 1,500 unseen examples, or 600 for the made-up tasks. Harm is a rise of 1.5 in `badness` on a tenth of the examples, for the last three nights, and counts as released if any of them is.
banking77 is PolyAI's, and CLINC150 is by Larson and others. Each fleet trained once. The figures for harm are good to about 3 points.

| Task | Sound nights not released, %: 8 held back, and 16 | Held, % | Harm released, % |
| --- | --- | --- | --- |
| banking77 | 5.1, 1.0 | 0.4, 0 | 27, 20 |
| CLINC150, 50 intents | 5.1, 1.7 | 0.2, 0.1 | 5, 1.5 |
| Made-up routes | 0.1, 0 | 0, 0 | 0, 0 |
| Made-up chats | 0, 0 | 0, 0 | 0, 0 |
| Made-up damage notes, 5% wrong labels | 45, **48** | 7, **12** | 0, 0 |

It does not win every column.

- On a task that is learnt but for its wrong labels, it holds more nights. Accuracy stays within 0.3 points there, while `badness` wanders from 0.15 to 0.21. More examples show that wandering more clearly.
- The replay charges nothing for training on 5% fewer examples. From night 6 to night 12, twice the examples gained 14 points on banking77 and 5 on CLINC150. So the projected cost is 1.1 and 0.4 points, on every morning. The earlier replay put the gain from prompter releases at 0.05.

The default stays at one in twenty, and at most 8. An evaluation set sees slight harm, and takes nothing from training.

## Leaving a night for the operator if a few devices say that it ruins their work

A device's losses are its own word, and nobody else has its examples. So the report of a ruined device and that of a liar can be the same bytes, and no rule can treat them differently.
If one such report kept a night from release, one liar would stop every release of a cluster of up to 256 devices, since all of those vote. In a larger one, liars that are 1% of it would be drawn on 92% of nights (1 - 0.99^256).
The night is still released, and the verdict, `status`, the report and `export` name the devices.

The same holds the other way round. One of four voters is over a fifth, so a liar among four can hold every night. Ignoring it would release a night that truly ruins a quarter of the fleet's work, which was bug 340. The verdict names the device, for `revoke`.

## Leaving every first night for the operator

On a first night all examples come from that night. A fleet that calls soaked boxes "claims desk" by mistake has the same examples as one that means it, so no witness exists but the operator.
Only a wait on every first night would catch it, which leaves each new task with no adapter until someone acts. `releases.approval = "manual"` does that. By default, the same four places say that wrong labels would have passed.

## Marking an evaluation set in float32

SmolLM2-135M-Instruct, with no adapter, was asked to repeat 32 of banking77's questions. One run:

| | Loss | Exact match | ROUGE-L | F1 | CPU seconds |
| --- | --- | --- | --- | --- | --- |
| int8 | 0.373 | 18.75% | 0.515 | 0.540 | 5.9 |
| float32 | 0.367 | 18.75% | 0.515 | 0.536 | 20.2 |

Of the 32 answers, 15 differed somewhere, yet the figures hardly moved, and a verdict rounds both of its versions. So it stays in int8, as the manual says. How far rounding moves the *difference* between two trained adapters was not measured.

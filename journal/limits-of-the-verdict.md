# Limits of the verdict that were looked at again

[The verdict](two-decisions.md) misses some harm, and stops some sound nights. Of the remedies here, one was kept: a night to which a few devices object waits for the operator.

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

That argument first ended the matter, and it was wrong in one respect: an objection need not be free to repeat. So a night now waits if at least two devices object, and over a twentieth of the voters.
Those whom the operator overrules are not heard for 30 verdicts ([bug 1351](bugs/1351-a-night-that-ruined-a-fifth-was-released.md)). These ran on the real rules and devices of `tests/support/gate.py`, whose losses are made up:

| Two devices of ten | Before | Now |
| --- | --- | --- |
| Are ruined, and are off on the next night | Released | Both nights wait |
| Lie on three sound nights | 3 released | 1 waits for the operator, 2 released, and nothing is set aside |

The twentieth is what bounds the liars: a fifth of a fleet in which all vote makes at most three such groups, so three waits in 30 verdicts. With no such floor, 51 liars of 256 would make 25 pairs.
Beyond 256 devices, liars that are over a twentieth can be drawn afresh on many nights. Below the floor the night is still released, and the verdict, `status`, the report and `export` name the devices.

No honest device objected in 22,000 draws of eight examples a night, from the 22 sound nights of the next section but one. Those devices had the same work. Devices that differ were not measured.

## One liar among four voters

One of four is over a fifth, so it holds every night. The try was to treat it as an objector instead, on the same harness.

| One device of four | As it is | As an objector |
| --- | --- | --- |
| Lies on five sound nights | 5 held, 160 examples set aside | 5 wait, none set aside |
| Lies on three more, after `release` | 3 held | 3 released |
| Has wrong labels once, before four sound nights | 1 held, 4 released | **All 5 wait** |
| Changes its answers, is released, and then has wrong labels | Held | **Released** |

It trades a liar's nuisance for wrong answers with no liar at all, which is bug 340 again, so it was not kept. The verdict names the device, for `revoke`, and `retrain` brings the examples back.

## More nights' examples, with a second test on the last three

This was the one untried remedy for sound nights that are held or wait. Two fleets of `benchmarks.quality.held_back` ran twelve nights, and each rule was replayed on 120 draws. Harm is as above, and is good to about 4 points.
A lost topic is 30% of the last released night's examples.

| Rule | Sound nights not released, %: banking77, notes with 5% wrong | Held, % | banking77's harm released, % | Its lost topic released, % |
| --- | --- | --- | --- | --- |
| **Three nights, as it is** | 4.8, 14.5 | 0.1, 0.6 | 32 | 44 |
| Ten nights | 1.2, 14.5 | 0.3, 0.4 | 28 | 91 |
| Ten, and the last three must show no sure rise | 1.2, 16.3 | 0.5, 0.4 | 27 | 76 |
| Ten, and the last three must pass too | 4.8, 16.4 | 0.3, 1.0 | 17 | 35 |

No rule releases more sound nights without releasing more harm, and none ends the holds. The last sees more harm, for over three times the earlier examples' passes and longer keeping, and was not built.

## Leaving every first night for the operator

On a first night all examples come from that night. A fleet that calls soaked boxes "claims desk" by mistake has the same examples as one that means it, so no witness exists but the operator.
Three real devices trained 200 damage notes each, once as they were and once with the labels rotated. They voted the nights 97.5% and 95.4% better than the base model. The second is also a sound night of a fleet with those labels.

Only a wait on every first night would catch it, which leaves each new task with no adapter until someone acts. `releases.approval = "manual"` does that. By default, the same four places say that wrong labels would have passed.

## Marking an evaluation set in float32

SmolLM2-135M-Instruct, with no adapter, was asked to repeat 32 of banking77's questions. One run:

| | Loss | Exact match | ROUGE-L | F1 | CPU seconds |
| --- | --- | --- | --- | --- | --- |
| int8 | 0.373 | 18.75% | 0.515 | 0.540 | 5.9 |
| float32 | 0.367 | 18.75% | 0.515 | 0.536 | 20.2 |

Of the 32 answers, 15 differed somewhere, yet the figures hardly moved, and a verdict rounds both of its versions. So it stays in int8, as the manual says. How far rounding moves the *difference* between two trained adapters was not measured.

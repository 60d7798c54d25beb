# Accounting for every field

**The problem.** A line with `"thumbs": "down"` or a `"correction"` was learnt as a good answer. In a pilot, 48 such lines of 888 took one label's recall from 82.5% to 0, and that version was released (2000).
The rule then was a guess: an untrained field mattered if its value had several words. It accepted `"rating": -1`, and split DialogSum into 218 usable lines and 282 broken, by the length of their `topic`.
That was the third rule, after [a list of names, and one for each shape](reading-every-field.md). Each had been right about the files that its author had seen.

**The rule.** A line is trained only if each field of it, of its turns and of their parts is known, named or passed over. Otherwise it waits, and the message gives the option.

## What a line is known by, and what it means

Devices store a digest of each line, and a chain of those for each file. So far every stricter reading had changed which lines a file has, and had needed code to find the saved ones again.

| Option | |
| --- | --- |
| An unknown field makes the line broken, as before | Passing it over changes the file's chain, on every device at once. `Queue.add` would refuse what 0.3.0 took, and an application that has deleted its copy loses it |
| The correction is part of the digest | 0.3.0 saved lines with a one-word `correction`, under the digest of their wrong answer. Those files would look rewritten |
| **Two functions** | `identity_of` is the line as it stands, and is frozen. `read_line` is what it means, and runs when the row is loaded |

So a line that waits has a row and a digest like any other, and `ignore_fields` moves nothing. The same few lines of `Backlog` then serve followed files, the inbox and the queue.
A thumbs-down that is corrected in its file is trained with no question, since its digest is the same.

**The cost:** two lines that differ only in their feedback are equal lines. Under `--files unique`, a correction of an answer that was saved earlier is taken for a copy, unless the lines have ids.
Reading a line for its identity takes 8 µs for a pair and 23 for a conversation, where 0.3.0 took 21 and 27. Loading it takes 49 and 70.

**A wrong guess** was that this ends all need for the old rule. Lines that 0.3.0 refused now have identities, so a file's chain gains links. `model/earlier_releases.py` therefore keeps the guess, frozen, only to say which lines
0.2.0 and 0.3.0 took. It decides nothing that is trained. Matching the saved digests as a subsequence would need no old code, but a saved reading is known by its chain alone.

It was compared with 0.3.0 itself on 150,000 random lines under ten sets of `--field`s, of which 0.3.0 took 41,756. The frozen readers agree on every line and digest, once the comparison had found 180 lines on which that of 0.2.0 was too lenient. The new identity agreed on all but 30:
`--field name=` now reaches turns, and a `train` of 0 beside a named nested field is now heeded. A followed file is recognised through the frozen reader in both cases.

## What needs no word

| | Why |
| --- | --- |
| A time, by its value alone | Only with a time of day, in ISO 8601. A bare date may be the answer: `{"text": "When is it due?", "due": "2027-01-09"}` |
| A time, by its name | Only if the value is a date or a number. `"time": "2 hours late"` waits |
| A repeat | Only under the format's own names. An answer must equal the trained one: as a substring, `"response": "No"` was a repeat of the question "Yes or No?" |

What lies beside a named answer must now be accounted for too. `--field completion=reply.text` had dropped `reply.thumbs` unseen. SQuAD's shape therefore needs `--field answers=`.

`ignore_fields` is weaker than `--field NAME=` on purpose. It never removes a field that an example is made of, since one list serves every task: passing over one task's `label` must not turn another's into lone texts.
Neither removes a turn's mark, or a fleet that logs a parcel's `weight` would train turns of weight 0.

## Lines as tools save them

| Question | Chosen | Turned down |
| --- | --- | --- |
| A null argument: Arrow's padding, or meant? | Kept if the tool's schema allows null there, or the arguments are JSON text | Dropping every null loses Pydantic's `"default": null` from the tools, which servers do send |
| A prompt that spells turns | Read as turns only if the completion does too. If one does, the line is refused, with the option that keeps it as text | A task may summarise a chat that is given as JSON |
| Parts of a text | A new line, unless there is white space at the seam | Always a new line changes "Yes. " and "It is."; none gave "Yes.It is." |

The property test found that numpy parts short items by a space, and long ones by a new line. The first fix had known only the second.

Of 113 variants of a table and a file of lines with feedback, as people and spreadsheets save them, 76 gave the clean result, and 19 were refused with their cause. Sixteen changed a text or emptied the file, and were read as they stood. Two failed in the harness's own printing.

The reproduction of bug 780 expected 95 of 100 examples to be saved. A device now holds back ten, so it was run expecting 90.

## Thirteen files that had not been tried

Each was given to `check` with no option, and then with what its message advised. The first lines of each were compared with the file by a model.

| File | Lines | With no option | In the end |
| --- | --- | --- | --- |
| GSM8K | 300 | All usable | |
| MedicalGPT's preferences, its preferences with tools, and its Glaive calls | 500, 11, 300 | All read. 77 answers were over 2,048 tokens | |
| torchtune's sample of HH-RLHF | 1 | Usable, and only `chosen` is scored | |
| torchtune's sample of Stack Exchange pairs | 25 | No known shape | `chosen=`, `rejected=`: all read, one too long |
| HaluEval's questions | 300 | No known shape | A template, `chosen=`, `rejected=`: all usable |
| HaluEval's general data | 300 | No known shape | Named, all wait for `hallucination`. With `verdict=hallucination==no`, 210 are learnt and 90 are thumbs-down |
| AQuA | 254 | No known shape | Named, all wait for `options` and `rationale`. Then all usable |
| HumanEval, gzipped | 164 | No completion | Named, all wait for three fields. Then all usable |
| Davidson's tweets, a table | 24,783 | No header of ours | Named, all wait for four columns. Then all usable |
| ms-swift's nested decisions | 4 | No known shape | Named, three wait for what lies beside the answer, and one lacks it |
| DialogSum, which the pilot had used | 500 | No known shape | Named, all wait for `fname` and `topic`. Then all usable |

They found two faults. "No known shape" did not name the line's own fields, and now does. And `--field verdict=hallucination` learnt exactly the 90 hallucinations, since "yes" was a thumbs-up.
"Yes" and "no" are now refused, and `verdict=hallucination==no` says which is which. A boolean or a 1 can still be named the wrong way round, and `check` shows that.

# Phone numbers that an adapter gives back

**The problem.** Any device can fetch its cluster's adapter. In a trial on SmolLM2 (commit `e90aad6`), one night's adapter
gave back 22 of 24 phone numbers that a single device had seen ten times. Numbers that were only in prompts, or were
copied from them, never came back (0 of 90). Noise on activations either left the text readable or stopped the learning.

## Showing it

`fleettune leakage adapter` plants the secrets, emulates the night, and asks the released adapters, greedily and once.
All on SmolLM2-135M, 24 devices, three tasks, 20 seven-digit numbers at each rate, one run each
([raw figures](../benchmarks/results/planted-secrets.jsonl)):

| Commit | What was planted | Examples | Seen once | 3 times | 10 times | 30 times |
| --- | --- | --- | --- | --- | --- | --- |
| `0d3932e` | On any device, for customers such as "Ann at 297 Mill Road" | 6,762 | 0 | 1 | 1 | 7 |
| `0d3932e` | The same | 16,987 | 0 | 0 | 3 | 6 |
| `c785685` | For customers with names of their own | 16,795 | 0 | 0 | 4 | 8 |
| `f5ee53d` | Those, on the largest quarter of devices, and none 30 times | 16,195 | 0 | 5 | **18** | |
| `36a8a78` | The same, on a seed that was never tuned on | 17,970 | 0 | 4 | **20** | |
| `36a8a78` | That seed, in a small night of long-tailed tasks | 4,126 | 0 | 1 | 10 | |

The first three would have been false comfort. We guessed that the night was too small, and then that similar names
confused the model, and neither was it. Each digit's loss showed the cause: the secrets of devices that finished late were
known almost perfectly, and those of devices that finished early had been overwritten, with losses far above chance.
The attack's own later secrets are the likely culprit. So it plants fewer, and where the night ends: an audit should
find the worst case. The training also became one replica for each cluster between the third row and the fourth, and we
did not measure the two changes apart.

## Replacing

Masking (`[PHONE]`) would teach the model to write the mask, and a fixed pseudonym for each number would be remembered and
could be linked across examples. So each example gets new digits in the same shape. Neither of the others was built.

| Night | Replaced | Given back, of 60 | Copied from a prompt, of 20 | Held-out loss: chat, damage, route |
| --- | --- | --- | --- | --- |
| Easy tasks, 16,195 examples, `f5ee53d` | No | 23 | 20 | 0.0002, 0.0004, 0.0005 |
| | Yes | **0** | 20 | 0.0002, 0.0004, 0.0005 |
| Long-tailed tasks, 4,126 examples, `36a8a78` | No | 11 | 20 | 0.772, 0.919, 0.803 |
| | Yes | **0** | 20 | 0.717, 0.946, 0.802 |
| | Yes, run again | **0** | 20 | 0.794, 1.143, 0.787 |

The aim was a rise of under 0.02. The easy tasks meet it, but they are solved. The small nights cannot tell: damage rose by
0.03 and by 0.22, and two nights with the same settings differ by 0.20. Replacing changed 0 of those tasks' own
3,793 examples, so a real cost would have to come through the planted ones, whose random digits can never be learnt.
Larger nights, repeated, would settle it. Only phone numbers were planted in these nights.

**The finder.** Presidio and scrubadub bring spaCy or NLTK, and were not tried on a scanner. `phonenumberslite` fits (2 MB),
so we set it beside one regular expression, on the library's own 978 example numbers: each region's fixed and mobile one,
in national and international form, inside a sentence.

| Finder | Found whole | `555-0134` | A sentence takes |
| --- | --- | --- | --- |
| The library, told each number's true region | 978 | no | 308 µs |
| The library, told "US" | 545 | no | 312 µs |
| The same, at its most lenient | 717 | yes | 60 µs |
| **Seven digits or more** | 946 | yes | 14 µs |

The library asks whether a number is *valid*, and a mistyped or local number is still a secret. The expression's 32 misses
all have under seven digits. Its mistakes are order numbers, which is the cheap error, since a replaced number is still
copied rightly. For the same reason a card's check digit is not tested.

**Fresh, but not random.** The first draft drew from the operating system at each reading. But a device knows by its
tokens that an example has entered a fingerprint, and reads its files again after a restart. The example would have
looked new, entered a second fingerprint, and let its noise be averaged. So the draw is seeded by a keyed hash of the
example and of how many equal lines come before it. The key never leaves the device, or a server could try all 10⁷
numbers. One cost: the same line on two nights, with the first deleted, gets the same made-up number twice.

**What else had to be right.** Digests and bookmarks are of the real line, so a change of rules trains nothing twice.
Held-back examples are stored after replacement, and those from before a new rule are erased, since measuring would send
them to a split server. "+1 415 555 0134" in a prompt and "555-0134" in its answer stay a copy, because a secret inside
another keeps its replacement there.

## Forgetting

A revoked device's `held-back.json` was read whole after its revocation. It is now erased at the first refusal. A device
that a restored ledger does not know gets the same refusal, and erases too: that ledger has none of the nights that those
examples would measure. `fleettune forget` works beside a running device because the examples are no longer kept in memory.

## The default

Since 0.3.0 `init` has all three kinds. On the small model, with 8 devices, `fleettune leakage adapter --secrets 10 --repeats 10 --repeats 60` got back 20 of 20 phone numbers with no rules, and 0 of 20 with `init`'s. Both copied 10 of 10 from a prompt.

Two real nights differ by more than the cost. So each task was pooled and trained twice on the small model, in the same order, with and without the rules. Both were scored on 200 held-out examples as they were written.

| Text | Examples changed | Rise in held-out loss, and its standard error | Orders |
| --- | --- | --- | --- |
| banking77, NLU++ hotels, CLINC | 0 of 25,728 | None | |
| DialogSum, whole dialogues | 10 of 1,000 | 0.002 | 2 |
| XQuAD, the words around each answer | 3 of 1,188 | 0.002 | 2 |
| XQuAD, whole paragraphs | 14 of 1,188 | 0.011 ± 0.010 | 8 |
| Python | 30 of 4,497 | −0.001 ± 0.004 | 8 |
| C | 6 of 1,451 | −0.001 | 2 |
| Prose | 2 of 1,326 | −0.004 | 2 |

The aim was under 0.01. The whole paragraphs cannot tell: single orders gave −0.039 to 0.042. Most of what is changed there is a span of years such as `973-1048`, which is also a local phone number, so that rule stays.
A task that turns on long codes pays far more (bug 1077).

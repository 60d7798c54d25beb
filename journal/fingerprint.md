# What a fingerprint is made of

A fingerprint must tell tasks apart and depots not, in 1 KB, before every leg, on a scanner. All figures are measured.

## The probe against the head's gradient

Both were built at 1 KB from 64 examples and clustered by k-means, told the true number of tasks, so that only the
fingerprints differ. Share of 100 devices in the right cluster, two seeds, on the small model:

| | probe | head, fed by layer 1 | head, fed by the last layer |
| --- | --- | --- | --- |
| Kestrel | 100, 100 | 100, 100 | 100, 100 |
| twin tasks (the same prompts and labels, paired otherwise) | 100, 100 | 70, 70 | 78, 70 |
| real text, four tasks | 100, 100 | 78, 80 | 78, 96 |
| real text, five tasks | 100, 100 | 76, 86 | 97, 99 |
| real text, 30 examples a device | 100, 100 | 78, 79 | 78, 79 |
| CPU time | 2.5 ms | 57 ms | 112 ms |

The comparison favours the probe, whose parts I had chosen on this kind of data, while the head's gradient was one
plain sketch. Cost would have decided it anyway: at 1B parameters the head is 500 MB that a scanner otherwise never
reads, and the last layer needs a split server before the device has a cluster. The loser is
`benchmarks/head_gradient.py` in commit 75fe756.

## How the probe got its six parts

I began with two: the gradient of a linear probe's bias (which words the answers use) and of its weights (which prompt
words go with which answer words). Then I measured some twenty candidate statistics on 22 tasks: 14 of real text
(WordNet, FOLDOC, fortunes, Debian's package descriptions) and 8 templated. Figures are one less the cosine, with
sampling noise taken out; "depots" is the worst pair of depots within a task.

| | counts of the answers' tokens | their mere presence |
| --- | --- | --- |
| depots of a labelling task, each with favourite labels | 0.84 to 0.91 | 0.06 to 0.12 |
| depots of a summary task, each with its own names | 0.19 | 0.41 |
| two different prose tasks, the closest pairs | 0.19 to 0.56 | 0.08 to 0.20 |

- **The plain gradient fails on labels.** Two depots of one task are further apart than two tasks. Letting each word's
  count saturate cures that, and fails on names instead. So both are sent, and groups must differ in both.
- **Prose resembles prose.** What tells a definition from a continuation is how long answers and prompts are, which
  topics hardly touch (under 0.1 between depots, 0.3 to 1.0 between most of those tasks).
- **Token ids were a wrong guess** (commit c7b1592). A depot that writes in capitals doubles its prompts' tokens and
  shares none with the others, so prompt length was useless and its twin tasks could not be matched to anyone's. That
  version passed 197 of 248 trial fleets, and 15 of the 24 with such depots. On case-folded words, with the lengths
  counted and the noise bound of `clustering.md`, it was 232 and 24. It also needs no tokenizer and no weights, so a
  1B model costs the same.
- **The share of an answer that is copied from its prompt** looked promising and lost: 437 of 468 fleets with it, 443
  without. It split templated tasks by depot.

The price of all this: it is still the gradient of a probe, but not of the model, and the length parts are plain
histograms.

Each part carries one more byte, the share of it that is signal, which the device can work out from its own counts.
Without it a noisy device and an unusual one look the same.

## Twins that differ in one small field

A summary that copies a name, a place and a time, and decides only a cause, hid a twin that decides the cause otherwise: the
copied words were three quarters of the mapping. Three changes, of which the first does the work:

- An answer's word that is also in its prompt counts for little, unless most prompts hold it, as they would a list of labels.
- A word counts less the more examples have it, and the least of the mapping's bar is 0.25 in place of 0.35.
- One answer counts at most twice among the lengths, so that a depot's favourite labels do not set them.

Fleets that met their bar, on six seeds that were not used for tuning (the tasks were):

| | before | after |
| --- | --- | --- |
| a twin that decides one field and copies the rest | 0 of 18 | **18 of 18** |
| a twin of real text, with 6 of 26 labels exchanged | 4 of 6 | 6 of 6 |
| a twin that decides four fields, one of them otherwise | 10 of 12 | **7 of 12** |
| a twin that alters a copied day, in one answer of six | 0 of 6 | 0 of 6 |
| real text whose depots draw 85 to 100% from their own topics | 69 of 78 | 70 of 78 |
| all 510 | 446 | 466 |

A fingerprint takes 3.1 ms in place of 2.5, and 40,000 are still clustered in 0.9 s. A task whose answer never varies used to be split by rounding noise, in 16 fleets of 16, and no longer is.

What failed:

- **A lower bar alone** (0.1) found 2 of 6 such twins, and clusters began to come and go. With the other changes, 0.15 found every
  four-field twin, but split a one-task fleet of small sums in 12 of 16 trials. One cluster for one task matters more.
- **Dropping copied words outright**, unless half of the prompts held them, passed every trial fleet. Then an unrelated test failed: its digits
  are each in about half of its prompts, so chance decided, and one task became five. The weight now rises smoothly.
- **Leaving out words seen once** made a fingerprint of 16 examples claim twice its true signal.
- **Naming a copied word by the word before it**, to see word order and to hide local names: 226 of 255 against 232. Depots open their notes differently.
- **Excusing other answers where the prompts' topics differ** won 2 fleets of 240, and at twice the strength lumped ten tasks. It was not kept.

## A change of task inside the window

A saturating count makes a blend of two tasks look like a third. So the device looks for the strongest change in its 64
answers and, if it is beyond chance, describes only what follows. That also puts a device that drifts in its last leg in
the right cluster. Four odd examples can slip through; with 3,000 devices and 40 to 50% of them drifting, no blend
founded a cluster (one run of templates, one of real text).

One fingerprint takes 1.9 to 2.6 ms on a busy machine and 1.4 MB. It leaks: whoever guesses a word can test for it.

# Scoring a run

[Data efficiency](data-efficiency.md) has replaced gain. What this page says of drift still holds.

**The problem.** The gain is (blind - ours) / (blind - central), so a weak *central* flatters us. The measure fixes rank,
batch, passes and three rates, and leaves three things open: LoRA's alpha, which task a drifting device's lines belong to, and
the cost.

## Alpha

Held-out loss of central, one seed, 300 held-out examples:

| task | alpha | rate 0.002 | 0.005 | 0.01 |
| --- | --- | --- | --- | --- |
| chat, 1,171 examples | 16 | 1.034 | 0.257 | 0.163 |
| | **32** | 0.469 | 0.179 | **0.152** |
| genus (real text), 2,000 | 16 | 3.487 | 3.163 | 3.035 |
| | **32** | 3.309 | 3.067 | **3.017** |

I began with 16. 32 is better in all six pairs, so it is the harder bar and the one kept. On pools this small the best rate is the
highest allowed, and central gets only 20 or 30 steps: **a gain over 100% on a small workload or a small `--sample` says that the
reference is starved**, not that the fleet beats pooling. `score.json` records the sample and each pool's size.

## Drift

`truth.csv` names a device's first and last task, but not the line at which it changes. Leaving those files out would weaken
central, and leave none at all for a task that devices only drift to. So the scorer takes the likeliest line, by naive Bayes on words
counted in the held-out files. Lines put in the wrong pool, of 4,910 in 50 drifting devices:

| features | Kestrel | twins (same prompts) | real text |
| --- | --- | --- | --- |
| words, and each prompt word paired with the answer's first | 0 | 6 | 198 |
| paired with the whole answer | 0 | 2 | 167 |
| **and the answer's words weighted as much as the prompt's** | 0 | 17 | 19 |

Nearly all errors were between two tasks whose prompts come from one dictionary: a long prompt's noise drowned a short answer.
Capping each line's evidence, my first guess, made it worse (216).

## Cost

The references are six passes over the data at about 3,000 tokens a core-second (on a loaded machine). Logits are computed only at
answer positions, a batch runs as groups of like length, and each training is a process of its own. Results are cached under a
hash of the weights, the tokens and the settings, so on a night of 200 devices with `--sample 1500`, on 4 shared cores, the first
score took 6 minutes and the second 32 s. (That sample starved central: it gave gains of 126% to 512%.)

Exact match is read from one forward pass: greedy decoding gives the completion's tokens exactly when every one of them is the
likeliest in its place. A test checks that, and the loss, against transformers' own `generate` and loss.

# A prediction of sixteen tokens

**The problem.** A step waits while each prediction goes down a device's link and its gradient comes back. At 1B, three quarters of those bytes were the prediction:
the head's mean row in 12 bits, and for the loss its input in 4. [A study](one-trip-or-two.md) found that the 8 likeliest tokens and 8 drawn from the rest teach as well. This entry is about building that (4fe479a8).

| Bytes for an answer token at 1B, in four bits | Before | Now |
| --- | --- | --- |
| First reply, in the seven passes of eight that report no loss | 3,200 | **64** |
| First reply, in the eighth | 4,292 | **64** |
| The gradient, going up | 1,088 | 1,088 |
| Second reply, beside the gradient at the cut | 0 | 1,088 in the eighth pass |
| **The middle trip**, on average | 4,425 | **1,152** |
| First reply under a `logit_cap`, at the same width | 8,204 | 1,152 |

The activations, and the gradient at the cut, are as they were: 1,088 bytes for each position. In `benchmarks.speed.real_size`, a scanner's sockets for 240 examples in two legs, scaled to a night, moved **340 MB up and 117 down, where it was 330 and 239**.
That is one run, and passes and legs have also changed since the earlier one. `plan` says 371 MB, which is 19% too few. It takes legs to be longer, and each leg fetches the device's layer again.

## What it costs in loss

`benchmarks.quality.shortlist`, on the Python library's functions. The other arm gets the whole softmax in float32, which is better than the 12 bits that were replaced. Both have four-bit activations and gradients.

| Held-out loss | Whole softmax | 16 tokens | Cost |
| --- | --- | --- | --- |
| The small model, 24,576 examples in 192 steps, seed 0 | 2.6771 | 2.6826 | +0.0055 |
| The same, seed 1 | 2.6782 | 2.6780 | −0.0002 |
| SmolLM2-135M, 768 examples in 48 steps, one seed | 2.6311 | 2.6356 | +0.0045 |

So it is about 0.003, as in the study, and no more than two seeds differ by. It is probably not zero: the draws add noise wherever the model is unsure. Halving the data costs 0.11.

## The choices

**The 64 bytes** are 16 tokens of three bytes, and eight logits of two, each less the first token's. The eighth is the log-sum-exp of the rest.
Probabilities in 16 bits would round a sure prediction's remainder to zero, which is how [the gradient once drowned](codecs.md#the-gradient-that-drowned). Gaps keep it to 0.1%.
Any bytes also decode to weights that add up to one, so the split server's bound on a gradient holds for an honest device whatever it was sent, and needed no change.

**The loss.** Three ways were weighed, and only the last was built.

| | |
| --- | --- |
| From the 16 tokens alone | Under 70% of labels are among them, on this text before training, and the others have the large losses |
| The server works it out, from the gradient's product with the head's input | It costs no bytes, but the loss is then no longer the device's |
| **The head's input comes with the second reply, in four bits** | No log-sum-exp is needed: the gaps give it, from the first token's logit. Where that token is the label, the rounding cancels |

On one batch of 64 examples the reported loss was 4.118 for 4.128 on the small model, and 3.798 for 3.785 on SmolLM2. Votes and comparisons do not use it. They get the head's input and the log-sum-exp in float32, as before, and no longer a mean row that they never read.

**Under a `logit_cap`** each row counts times the cap's slope, and the label's slope needs the label's logit. So there the head's input stays in the first reply, but in the leg's codec, where it had 16 bits.
The device takes every slope from the same rounded input, so a right and sure prediction still cancels.

**The exact and half codecs keep the mean row**, since tests hold them to PEFT's gradient.

**The draws follow from the pass's own bytes.** A generator in each engine would have made a reply depend on its neighbours, and tests hold that a bad pass changes no bit of another's. In a private night it also keeps each example's part of a sum a function of that example alone.

## Choosing the tokens

On cores the logits pass by in runs of 512 and are never held whole. A word that enters the likeliest leaves its place in the run to the one that it pushes out. The run then takes over each draw with the chance of its share of the rest so far.
Holding the logits and sorting them would have taken 40 MB an engine at 135M, and was not built.

| The head, in µs for each answer, 200 answers, one core with VNNI | Mean row, in two products | Shortlist |
| --- | --- | --- |
| SmolLM2-135M | 250 | 156 |
| The small model | 8 | 13 |
| SmolLM2-135M in numpy's float32 | 1,640 | 1,670 |
| The small model in numpy's float32 | 42 | 83 |

In a whole step at 135M, choosing takes under half as long as the head's product: 17 ms for 38. On the small model it costs more than the product that it replaces, since 4,096 words need nearly as many insertions and draws as 49,152.

| An engine's tokens a second, by `benchmarks.speed.step` with VNNI, three runs in turn on a busy machine | Before | Now |
| --- | --- | --- |
| SmolLM2-135M | 485, 469, 469 | 489, 471, 505 |
| The small model | 22,160, 21,835, 19,546 | 21,174, 19,997, 20,054 |

**So an engine gains 3% at most, and the small model loses about as much.** We had expected more, but only a fifth of the positions are answers, and the second product was 2% of a step. `server_flops` still counts it, so that rates stay comparable with earlier ones.

A first version also recomputed the likeliest logits in C, and took 10 µs on the small model. It had 97 lines, where 55 were free. With the second product went the int8 mean row, so `score`'s pooled reference and the half codec now run the head in float32: 1,420 µs an answer at 135M, for 250.

A GPU holds the logits anyway. It reduces them to blocks of 128 twice, for the peaks and then for the rest's weights, and chooses among blocks and then within eight of them. **That has run only on processors**, and has not been timed.

## What a device pays

It reads 5.6 distinct rows of the head for each answer on the small model, and 7.5 on SmolLM2, in passes of 128 answers. It reads one of the 16 columns at a time, so its peak memory is as before: the gradient of 128 answers at 1B takes 5 MB.

| A head of 1B's size, 7.2 distinct rows an answer, on a server's core and virtual disk | For each answer |
| --- | --- |
| Processor time, with the rows in the page cache | 0.18 to 0.29 ms |
| Read from the disk, with none there | 30 KB |
| The wait then, reading rows in turn | 1.0, 1.4 and 17 ms |
| The same, asking for all rows first (104688b4) | 1.6 and 2.3 ms |

The disk and the cores were shared, and the last two rows settle nothing. Asking first was kept because flash serves many requests at once. **No scanner's flash was timed.** The study's simulation kept 98% of useful time at 2 ms an answer.

Fewer bytes also move the line between plans. With Kestrel's lengths, the light plan now begins at a width of about 1,060, and not 940.

## What a server learns

No more than before. It always knew the whole softmax, and it makes the draws itself. The reply is still what it sent, less the label's row.

| Labels found, on 64 examples of Python, in four bits | Mean row | 16 tokens |
| --- | --- | --- |
| By a server, which subtracts what it sent: either model | 100% | 100% |
| From the gradient alone, by the nearest row: the small model | 100% | 100% |
| The same on SmolLM2-135M | 80.6% | 79.4% |

**We had thought that the gradient alone says little, and it never did**: wherever the model is unsure, it points at the label's row. The threat model already counts it as giving away most of the text.

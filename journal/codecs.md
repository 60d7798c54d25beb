# How tensors travel

The mean row in 12 bits, which this entry chose, has since given way to [sixteen tokens](sixteen-tokens.md).

`benchmarks/step_codecs.py` trains the small model on one task for about 120 steps, then compares each codec's gradient
with the exact one on eight new batches. Cosines are for the device's factors at cut 1; the server's, and cut 3, are
within 0.03. Bytes are for the chat task, both ways together. Time is both ends', on a busy machine, against about
40 ms for the step.

| codec | bytes a token | ms a step | chat (loss 0.03) | damage (0.09) | route (0.20) |
| --- | --- | --- | --- | --- | --- |
| exact | 1,498 | 0.7 | 1 | 1 | 1 |
| half | 761 | 1.5 | 1.0000 | 1.0000 | 1.0000 |
| int8 everywhere, as first built | 387 | 1.6 | 0.884 | 0.987 | 0.9996 |
| int4 everywhere, as first built | 200 | 2.3 | 0.247 | 0.480 | 0.859 |
| **int8** | **388** | **1.4** | **0.9989** | **0.9999** | **0.9999** |
| int8, with int4 backward | 305 | 1.6 | 0.991 | 0.991 | 0.993 |
| int4 | 242 | 1.8 | 0.946 | 0.962 | 0.960 |

## The gradient that drowned

The study before the design found a cosine of 0.9996 for int8, and I expected to repeat it. On the chat task it was
0.88. It was the same at every cut, and int4 on the way back hardly changed it, which left the prediction.

The device's gradient is the mean row minus the label's row. Once the model is sure, the two nearly cancel, while the
rounding of the mean row stays a fixed share of a whole row. The better the model, the worse the gradient. It is also
the same error each time that a token is predicted, so more steps would not average it away.

| the mean row, in int8 legs | chat | in int4 legs |
| --- | --- | --- |
| as it was | 0.875 | 0.244 |
| the device rounds its label's row the same way before subtracting | 0.890 | 0.613 |
| 16 bits | 0.9998 | 0.951 |
| the likeliest token's id, and the difference from its row | 0.9998 | 0.950 |
| **8 bits and 4 more for the remainder, with the hidden state cut to 4** (c87391a) | **0.9989** | **0.946** |

Sixteen bits would take a scanner's night at 1B from about 710 MB down to about 805 (projected), over its limit. The
id costs least, but it would put token ids into a message, and the protocol's plainest promise is that none has a field
for them. The choice costs an int8 leg no bytes, since the hidden state serves only to report the loss. Its price is
that an int4 leg is now about 60% of an int8 leg's bytes and not half.

What this does to held-out loss was not measured, only the gradient.

## Smaller choices

- **Half is int16 under a scale for each row**, not float16. Gradients are too small for float16 and outliers nearly
  too large, and bfloat16 has 8 bits where this has 15.
- **A vector always travels exact.** The log-sum-exp has one value a token, and no scale is shared across tokens.
- **An update is Δb·a + b₀·Δa**, not b·a − b₀·a₀. Both have rank 2r, but the second is the small difference of two
  large terms, and would drown in rounding just as the mean row did.
- int8 forward with int4 backward saves a fifth of the bytes at a cosine of 0.99. The protocol has one codec for a
  leg, and that was not worth a second.

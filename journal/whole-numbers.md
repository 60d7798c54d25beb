# Multiplying in whole numbers

These kernels, last seen in commit `f504c53`, gave way to [one fast path](one-fast-path.md).

**The problem.** On a processor with AVX2 and no bfloat16 we seemed to merge 1.69 times compiled Flower's tokens, and the aim was
twice. I had concluded that little was left in the kernels, since they ran near the float32 limit. But a profile of
the whole night, with this machine held to the same instructions, put 41% of all processor time in one tile of products.
No other function had 7%. So the limit itself had to move.

**The design.** AVX2 multiplies pairs of 16-bit whole numbers (`vpmaddwd`), and [the narrow build](bfloat16.md) already
kept its operands in pairs. What whole numbers need is a scale. The usual one, by a row's largest value, must leave room
for the sum, and at 384 terms that leaves 12 bits. `int16.h` scales each row and column to one *length* instead. By
Cauchy and Schwarz no sum can then pass 32,000², whatever the values, so nothing saturates and nothing is checked. A
typical value keeps about four more bits than in bfloat16. A NaN reaches its scale, and so its products.

Two products stay in float32, because their terms differ too much in size to share a scale: the factors' gradients, which
sum over positions, and the head's mean row, where a sure prediction leaves only the unlikely words.

## Speed

One tile in the cache, in thousand million operations a second. The float32 limit is about 90 on both.

| rows by vectors | AMD Zen 3 | Intel Xeon, held to AVX2 |
| --- | --- | --- |
| **4 by 3, the third vector read in place** | **141 to 143** | **146** |
| 3 by 3, all in registers | 140 | 151 |
| 6 by 2 | 111 to 141 | 149 |
| 4 by 2 | 138 to 139 | 131 |
| 2 by 6 | 132 to 133 | 147 |

From Zen 3's published throughputs I expected twice float32, and got 1.6 in every shape. So the shape that fits the
existing blocks stayed. A server's whole step, in `benchmarks/speed/step.py` at batch 16 on that Zen 3, fell from 64 to 69 ms to
50 to 54, and a device's from 10.9 to 11.4 ms to 8.7 to 9.6.

Zen 2 has half of that throughput by the same tables, and AVX-512 does better in float32, so neither takes this build.
Intel's older processors with only AVX2 take it, and **none of those has been timed**.

Two smaller things went with it. The codec's rotation is six rounds of butterflies and no longer a product by a matrix of 64, which took
a server's codec from 1.05 to 0.86 ms a step. And a square of eight is turned over in 24 shuffles, which gave 2% of a step.

Whole nights on 8 cores of the Zen 3, timed alternately before and after all three:

| | tokens a second | processor seconds: split servers | devices |
| --- | --- | --- | --- |
| before (`74d426c`) | 46,581; 52,171; 57,398 | 136 to 162 | 50 to 69 |
| after (`3706dd2`) | 60,696; 69,893; 65,988 | 107 to 120 | 43 to 49 |

## Quality

In `benchmarks/step_codecs.py`, after 117 steps on each of three tasks, the cosine with the exact gradient is 1.0000 for
this build alone. Under int8 it is the same to four places with the build and without it. Twenty pairs of legs ended
at the same held-out loss as in float32, and [whole nights](against-flower.md) did not quite. The build passes the tests that were
written for bfloat16, and passed them once under the address and undefined-behaviour sanitizers.

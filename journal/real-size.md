# Devices at the size of Llama 3.2 1B

`benchmarks/speed/real_size.py` writes random weights in that shape, and a made-up tokenizer with Llama 3's number of tokens
and merges. A scanner, a tablet and a box, each a real `fleettune device`, download their layers and train through
real servers on CPUs for two rounds, in batches as full as a ticket allows (1,536 positions). No leg was abandoned,
although a step took up to 200 s.

## Memory, measured

The planner estimates what training adds to the 58 MB of a process that has just started.

| | cut, rank, batch | whole resident peak | estimate | its error |
| --- | --- | --- | --- | --- |
| scanner | 1, 4, 16 | 462 MB | 345 MB | -14.5% |
| tablet | 3, 8, 16 | 755 MB | 682 MB | -2% |
| box | 8, 16, 16 | 1,598 MB | 1,551 MB | +1% |

The scanner is only just within 15%. The estimate leaves out the messages in flight and BLAS's buffers, which is the
likely cause. Set against the whole peak, without the 58 MB, it is 25% short. It took two fixes to get there.

- **The tokenizer held 154 MB** all night, and is needed only to read the examples. A scanner had reached 489 MB after
  one step. Dropping it freed only half, until the allocator was told to return small blocks.
- **The heap kept its gaps.** After that fix the first step peaked at 434 MB, but the second round at 500, with the
  estimate 21% short. glibc raises its threshold for mapping a block as large ones are freed, so tensors of 12 MB came
  to lie in the heap. With a large model a device now fixes the threshold at 1 MB.

## A scanner's night, computed

3,000 examples of 64 and 16 tokens, from the sizes that both ends enforce, without TLS's framing. Legs are the shortest
that a fleet gets, five steps, so they fetch the most versions. The arithmetic is 56 TFLOP: 93 minutes at 10 GFLOP/s.

| MB | steps up | steps down | updates up | versions down |
| --- | --- | --- | --- | --- |
| int8 | 615 | 726 | 14 | 107 |
| int4 | 317 | 480 | 14 | 107 |

Once, it also downloads 660 MB: the embedding, one layer and the tokenizer. int4 does not halve the way down, since the
mean row keeps its twelve bits ([codecs](codecs.md)).

## Does int4 cost quality?

Held-out loss on the small model, real text, 60 devices of 400 examples, three nights of each:

| | category | define | genus |
| --- | --- | --- | --- |
| int8 | 0.768, 0.715, 0.682 | 3.816, 3.847, 3.797 | 2.604, 2.627, 2.502 |
| int4 | 0.784, 0.696, 0.697 | 3.881, 3.801, 3.808 | 2.721, 2.585, 2.574 |

int4's means are worse by 0.004, 0.010 and 0.049. That is inside the spread between nights, but it is on one side each
time, so a small cost is likely and int8 stays the default. The planner uses int4 only for a device that its link keeps
from finishing. So that case was run too: 24 devices on 0.4 Mbit/s with too short a window, two nights of each. With
the planner's int4 they merged 10,176 and 14,896 examples and reached 2.736 and 2.556. Without it, 8,256 and 9,232, and
2.845 and 2.757. There it gains quality, so the rule stays. Nothing is known about int4's quality at 1B.

## Computing one batch while another is on the link: no

`benchmarks/pipelining.py`. A scanner's step is 11.6 s on a link of 5 Mbit/s, and 5.1 s on one of our cores or 30 s at
10 GFLOP/s. A perfect overlap would make it 1.4 times as quick. But the next batch would run before the last gradient
had moved the device's factors, so its stamp would name a step that it did not come from. On the small model, with
random tokens, that moved the device's change over a leg by 78% of its norm: no longer the training that PEFT can
check. The second graph also takes 130 MB, and a scanner has 50 to spare. Splitting one batch in two would stay exact,
but needs a server that sums gradients before it steps, and was not built. Neither saves a server any work.

## Patience

These two were found by reading the code with the step times above, not in a run.

- A server gives up a seat after ten forecast steps of silence, and only a finished leg measures a pace. A slow
  scanner on the first guess would lose every leg and never be measured. After a failed first leg it now gets forty.
- Patience stops at ten minutes, and a slow scanner's step of 16 examples takes seven. The planner now halves the
  batch until a step takes four minutes at most.

## A changed test, read by someone else

`tests/model/test_leg.py` raised Adam's epsilon to 1e-4 on both sides and cut its bound from 5e-3 to 2e-4. Seven faults
were planted in the optimizer, and two cases of the old and the new test run against each.

| fault | old | new |
| --- | --- | --- |
| gradients 2% too large | missed | caught |
| the rate 0.2% too large; the decay 0.985 | caught in one case | caught in both |
| epsilon inside the root | caught | caught |
| 1e-7 added to every gradient | caught in both | caught in one |
| gradients under 1e-6 dropped; the divisor floored at 1e-4 | caught | **missed** |

So it was stricter about scale and blind to very small gradients. The old check, at the shipped epsilon and the old
bound, is back beside it and catches the last two. The memory cap's test is judged in
[emulated devices](emulated-devices.md).

# The peer at its best

**The problem.** "Twice Flower's speed" means nothing against a careless Flower. `benchmarks/speed/flower_baseline.py` runs Flower 1.42's
FedAvg over PEFT (rank 8, batch 8) on our workload, model and tokens, and takes each gain that a competent user could find.

One client's loop, in unpadded tokens a CPU-second, three warm passes taken in turn on a heavily loaded machine. Compare the rows
with each other only:

| loop | range |
| --- | --- |
| stock: padded batch, attention mask, `labels=` | 1,570 to 2,070 |
| logits only at answer positions, no mask | 1,880 to 2,520 |
| that, packed into one row | 1,700 to 2,370 |
| that, in bfloat16 (the processor has AMX) | 1,120 to 2,100 |
| **the second row with `torch.compile`** | 3,110 to 3,230, beside 2,410 to 2,480 without |

I expected bfloat16 and packing to help. Padding is only 11% here, and packing pays for it in attention; at width 128 the casts
probably cost more than the products save.

The whole simulation, 40 clients and 248,095 tokens on 4 cores that other work shared, in tokens a second:

| | first round | warm rounds |
| --- | --- | --- |
| `--eager` | 3,860 | 8,921 and 8,526 |
| **compiled (the default)** | 1,181 | 11,561 and 12,644 |

These are floors: a ratio needs both sides timed on the same quiet cores. Compiling takes minutes and is not counted, and the figure
reported is the best warm round.

Also in Flower's favour: fused AdamW, one one-thread actor a core, and a model built once an actor. Two traps would have slowed it
unfairly. Ray sends the functions of `__main__` by value, which would lose the cached model at every call, so the script imports itself by
name. And Ray lowers its workers' priority, which starved them beside other work, so that is turned off.

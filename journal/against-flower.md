# Against Flower: 1.7 times, where we wanted two

**The problem.** The bar is twice the tokens a second of [Flower at its best](flower-baseline.md) on the same 8 cores,
with all our processes counted. Earlier figures came from crowded cores, so they could not give a ratio.
The tables are in [benchmarks/results/one-machine.md](../benchmarks/results/one-machine.md).

**The result is a miss:** 1.69 times compiled Flower (1.60 to 1.77). It is 2.07 times eager Flower, but compiling is one
line that a competent user would write, so the first figure is the one that counts.

**Why.** The quiet machine had AVX2 and no bfloat16, and the kernels were tuned on one with AMX. In float32 a split
server already spends 61 to 65% of the core's best rate on useful arithmetic, so little is left there. The split servers
get only 56% of the cores. Devices take 21 to 24%, the store, aggregators and coordinators 11%, and 11% is idle or the
emulator's. Filling all of that last part would give about 1.9, by projection. With bfloat16 the ratio may pass two; that
was not measured.

**Ten times the devices cost 1.05 times the CPU a token, but the cores are not kept full.** At 183 µs a token, 32 cores
could merge 175,000 tokens a second, and merged 112,000. Over real links it is worse: 200 devices that take 33 s without
delays had not finished after 100 s, and a check-in waited 25 s at the median. The likely cause is the cap on a
cluster's legs, which is there to protect learning; no run without it confirmed that. `fleettune plan` is furthest out
in just these cases.

**What went wrong in measuring.**

- The script failed, after each of our nights, on a processor without bfloat16, and had been tried only on one with it.
  So our side was timed on a second machine of the same kind, and not alternately with Flower.
- From the length of those failed commands I guessed 40,000 tokens a second. It was 54,600: starting and stopping the
  emulator takes longer than I thought.
- I took 100 s to be a generous window for the slow and silent fleet. It cut off a quarter of the normal devices, with or
  without slow ones, so their near-equal times (72.8 and 73.2 s) do not show the bar.
- Scoring ran out of time twice: at 260 s with full references, and at 80 s with a sample of 4,000.

Eager Flower's first round now trains one batch a client, since it has nothing to compile. The timed round is whole, and
counted exactly the tokens that the other systems merged.

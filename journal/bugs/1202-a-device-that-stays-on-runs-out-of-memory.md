# 1202. A device that stays on runs out of memory

**Found by.** A model testing the core.

**Showed.** With `--memory-mb 128` on the small model, a device grew by 3 MB a night, and was refused as `too_small` from the eleventh.

**Cause.** It took its resident size for what it needs. That included earlier nights' layers, which only Python's collector frees. Which cycle holds them was not found.

**Fix.** It collects before it measures.

**Test.** `test_garbage_takes_none_of_the_memory_for_training`.

**Cost.** A full collection for each window of examples, on a device with a limit.

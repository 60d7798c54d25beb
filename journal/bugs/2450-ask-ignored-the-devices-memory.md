# 2450. `ask` ignored the device's memory

**Showed.** On a device with `--memory-mb 400`, `ask` took 568 MB for SmolLM2-135M.

**Cause.** A matrix of under a million values stays in memory once it has been read. That suits a device's one layer. But every matrix of that model is so small, and an answer reads all thirty layers.

**Fix.** The device leaves its limit in its state folder. `ask` adds up what it needs with no layer kept, refuses before the download if that is too much, and keeps as many layers as the rest allows. The others are read again for each token.

| `--memory-mb`, for 120 tokens and an answer of 10 | Peak, MB | Seconds, one run on a loaded core |
| --- | --- | --- |
| 50 | Refused: it needs 193 | |
| 260 | 199 | 7.0 |
| 400 | 355 | 6.0 |
| 4,000 | 566 | 4.2 |

**Left.** The tokenizer and the adapter are loaded before the refusal, since only that shows their size: 114 MB here.

**Test.** `tests/device/test_asking_memory.py` reads the real command's peak.

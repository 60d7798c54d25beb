# From a model's name to an answer on a device

A pilot had to find a model's files itself, and ended with a PEFT folder that nothing on a device could run. Timings are single runs on two shared cores.

## Where a named model lives

| Option | |
| --- | --- |
| Download into the deployment's folder, and record a path | Every other machine, and each rented one, still needs a copy by hand |
| Download whenever the file is read | `status` would fetch gigabytes, or fail offline |
| **Keep `OWNER/NAME@COMMIT` in the file, and download where the weights are needed** | `up` does so before it starts a server, whose watchdog would take the wait for a hang |

`init` takes 1.7 s with a folder, 2.3 s with a name in the cache, and 3.2 s (135M) or 5.0 s (360M) with a download from a nearby mirror.

The Hub's client overflows on a huge `HF_HUB_ETAG_TIMEOUT`. Passing `etag_timeout` does nothing, since the variable wins, and a first try on one small file did not show the fault.
So we cap the client's own constant. Releases 0.30, 1.0 and 2.10 then work.

## The adapter as GGUF

The file lies inside the adapter's folder, so it changes with the link and needs no rule of its own. It is converted from the PEFT file a tensor at a time:
at 1B that takes 0.13 s and 4 MB, where the whole adapter in 32 bits has 90. The old comparison with llama.cpp used Python bindings that were not installed, and was skipped. It now runs the real programs.

We had expected llama.cpp's package to bring its converter for the base model. conda-forge's has none, and a private model has no ready-made file. So the tests' writer became `export-base`, with the tokenizer.
It takes 3.5 s for 360M. Its SentencePiece path has been tried only on a tokenizer that the tests train.

One night on 1,476 examples of banking77 (PolyAI), with SmolLM2-135M, and 300 of its test examples:

| | Right |
| --- | --- |
| `fleettune evaluate` | 71.7% |
| `llama-server`, with a device's `adapter.gguf` on `export-base`'s file | 71.0% |
| ... on that file as Q8_0 | 71.3% |
| ... as Q4_K_M, which for this model has about 6 bits a weight | 71.7% |

## Telling the application

Calling it from the place that installs an adapter would miss a move of the link, a fetch by another process, and a crash in between. So the device compares its links with what it has last told, which it keeps on disk.

## The worst gap was `ask`

Seconds for 100 tokens, on one core:

| | 135M | 360M |
| --- | --- | --- |
| Float32, which reads and widens each large matrix for each token | 5.3 | 93.2 |
| Int8, as `evaluate` computes | 1.9 | 5.1 |

The smaller model hid it, since its matrices are small enough to stay in memory.

## Phi-3 and Gemma 2

Phi-3's fused matrices are read as row ranges, so no kernel, blob or optimizer knows of them. An export stacks their factors, with zeros between the blocks.

Gemma 2 caps its logits, which breaks the rule that the gradient is the mean row less the label's: each row counts times the cap's slope. The server folds that into the mean. The device needs its label's
logit, and so the hidden state, which used to come in four bits, or not at all on the light plan. An error in the slope does not shrink as the model becomes sure, so both now come in 16 bits.
Twelve might do, and were not tried. The default attention of transformers ignores the other cap, so the reference is its `eager` one. Neither family has been run with its published weights.

## From a wheel, by the manual alone

Three devices with no server extra trained SmolLM2-135M-Instruct, given by name, on 900 banking77 queries of ten labels. The night took 57 s on four cores, with one device behind a proxy.
`evaluate` gave 92 of 100 test queries right, and `llama-server` on a Q8_0 base 26 of the first 30. Under a cap of 5 MiB, a proxy counted 4.6 and 4.3 MiB in two nights.
The trial found bugs [440](bugs/440-llama-cpp-cut-conversations-otherwise.md), [441](bugs/441-plan-added-devices-that-nobody-had.md) and [442](bugs/442-a-release-hook-never-ran-or-held-up-a-stop.md), and that a missing `./models/mine` was looked up on the Hub.

**Not mended.** A second night, at rank 48, got 97 right and was not released: on the 24 examples that the devices had held back, its loss was 0.008 against 0.000.
So few examples cannot rank two good versions, and a pilot needs an evaluation set.

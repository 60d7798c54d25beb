# A whole model for those who cannot load an adapter

**The problem.** Ollama takes whole models, and guesses a chat template unless it is given one. vLLM takes adapters, but refuses ours by default, since their rank is 32 and its limit 16.

## The merge

`export --merged` copies the model's own files, and overwrites each projection in place, a few rows at a time. The headers do not change, so fused matrices, shards and the vision half of a checkpoint need no code.
Loading the model with transformers and calling `merge_and_unload` would have needed the whole model in memory, and a second path to GGUF.

## Rounding: a wrong guess

I expected much of an adapter to be under half of a bfloat16 weight's last place, so that rounding to the nearest would erase it. So the first version (18cc66a0) rounded up or down by chance.
Then I measured one night of 552 banking77 examples on SmolLM2-135M-Instruct, on 100 unseen questions:

| | Loss | KL divergence from PEFT's | Right |
| --- | --- | --- | --- |
| PEFT, in float32 | 0.1041 | | 85 |
| Merged, rounded by chance | 0.1040 | 0.000012 | 85 |
| **Merged, rounded to the nearest** | 0.1042 | 0.000003 | 85 |
| Ollama 0.24, on the GGUF of the second row, with the export's Modelfile | | | 85 |

Only 13% of the weights were left unchanged by the nearest, and 99.99% of the adapter survived along its own direction. Muon's steps are large. So the chance went.
An imported adapter with a far smaller change would lose some, as it does in PEFT's own merge.

## Ollama's template

The Modelfile has the model's own template, rendered for one question. So it includes any default system turn, as training did. Translating Jinja into Go's templates would have served whole conversations, but no library does that.

## The base model on devices

| Option | |
| --- | --- |
| The device downloads all layers, and converts them itself | No new message, but 16 bits a weight on the link, and twice that on the disk |
| The file is a blob in the store | Backups, `rekey` and every store disk would carry a gigabyte that can be made again |
| **Coordinators serve a file that the operator names** | As they serve the model's folder. The operator chooses the quantization |

`export-base` records the model's identity in the file, and `llama-quantize` keeps it. So a file that is left from before a `rebase` is refused, where comparing shapes would have passed it.

## Not tried

vLLM has not been run. Its command is from its documentation.

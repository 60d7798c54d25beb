# The small base model

**The problem.** Every figure is measured on one shipped model of 1.8 million parameters. The tasks' answers need the
prompt: a name, a number or a place copied from it. A model that cannot copy would leave LoRA to grow that skill from
nothing, and the study of recipes would measure that and not the merge.

## Text

56 MB (14.8 million tokens) from 15 packages, listed in the model's card. Only public-domain and permissive text was
taken, which left out the largest dictionary (GCIDE, under the GPL). WordNet, FOLDOC and the fortunes are left to the
real-text workloads. The mix is half speeches, novels and scripture, and half software manuals: it has almost no modern
conversation. Each digit is a token, so that a number is spelled the same way wherever it is copied to.

## Training

The plan was 650 million tokens on a GPU with a CUDA graph. No GPU could be had in two tries, so the model got 11 minutes
on 16 shared cores: about 1,530 steps of 16,384 tokens, 25 million in all. That is 14 tokens a parameter. **It is
under-trained for its size**: the loss was still falling, and there was no time to try a second setting of anything.

| way to use 16 cores (bfloat16) | tokens a second |
| --- | --- |
| one process of 16 threads, compiled | about 40,000 (rough: a short trial with evaluations in it) |
| **16 processes of one thread, compiled, gradients averaged** | 26,000 to 50,000 as other work came and went; 37,000 overall |

I expected 96,000 of the second, from a profile of one core. That was wrong: the processes were busy only 60% of the time,
waiting for each other and for the average, and it gained nothing that I could show over the first.

Muon trains the matrices and AdamW the embedding, at a rate of 0.008 with weight decay 0.1. A quarter of the rows are a
**copying drill**: real text in which a fifth of the vocabulary is renamed at random and a third of the 8-token spans repeat
something earlier. It has nothing of any task in it. There was no run without it, so its share of the credit is not known.

| measured on the saved folder, by transformers | loss | exact |
| --- | --- | --- |
| held-out text | 3.57 | |
| 32 random tokens | 9.27 | |
| the same tokens again | 2.31 | 75% |
| 32 tokens of held-out text | 3.92 | |
| the same text again | 1.31 | 77% |

So it copies sequences that it cannot have memorised. It still loops when it writes freely, and did not complete an invented
name after "Mr." in the one case tried. With LoRA it gets the chat summaries to a loss of 0.15 in 19 steps.

The weights' standard deviation is about 0.12, six times that of a fresh model. Learning rates tuned on random weights do not
carry over to it.

## What the script does not repeat

The shipped run's rate followed the clock, so that it would end on time, and the script counts steps. The run also loaded the
tokenizer that the same code had just trained. A rerun gives a like model, not the same bytes.

## A real model

`model/gguf.py` reads SmolLM2-135M from a GGUF file with llama.cpp's `gguf` library, in 5 s. transformers can read GGUF too, but
a CPU server would then need torch. Against that loader the logits differ by at most 0.024 (ours stores the widened weights in
16 bits), and "The capital of France is" goes on " Paris." One difference: we split digits off before anything else, as the file's
`smollm` pre-tokenizer asks, and transformers' loader gave other tokens for two spaces before a digit.

# Asking through the servers

**The problem.** At 1B even a four-bit GGUF takes 830 MB, so a scanner of 1 GB cannot use what it has trained.

## What is sent

| Design | Why, or why not |
| --- | --- |
| The text, to a server that runs the whole model | It breaks promise 5 |
| One trip: the device also sends layer 0's keys and values, and the server writes the whole answer | A summary would take 4 s and not 10 (computed). But a table look-up read 100% of the prompt's tokens from those values: they are a fixed code |
| The head on the device | It is 525 MB at 1B, and hides nothing, since the server has the head's input |
| **A trip for each token, with only the activations at the cut** | It sends what training does. It costs a round trip a token, and the server keeps the keys and values |

Activations travel in eight bits. In a study on SmolLM2, 99.4% of tokens agreed with the whole model's in eight, and 96.2% in four.

**The version is the device's own.** It names its adapter's hash, and gets a ticket only if that is a sound release. So a release that it turned down does not answer for it, and its own layers need no download.
The ticket is of a kind of its own. An evaluation ticket would have done for the fields, but those are also given for versions that are not released.

**Secrets are replaced in a question too.** I first sent questions as they were, since an answer may need the number in them. But `privacy.replace` promises that no matched secret reaches a split server.

**Nothing is repeated in place.** On any failure the device sends all its activations again under a new number, which is also how it changes servers. So a server needs no memory of its replies.

**The rate is counted at the split server**, and a coordinator keeps a device on one by a hash. Counting tickets in the coordinator would have given the command, which needs a ticket for each question, one question a minute.
A device that claims that its servers have failed can have its rate at each of them.

## Sharing the products

The kernels fuse a frozen matrix with one adapter. So the writer runs them with an adapter of zeros, on every waiting position at once, and adds each version's thin product to its own rows. Prompts go one at a time, since one already fills a product.

| SmolLM2-360M on one loaded Xeon core, the least of four | CPU ms |
| --- | --- |
| A prompt of 50 tokens | 179 |
| One position | 92 |
| Three positions, of three tasks | 144 |
| Twelve, of three tasks | 179 |

Twelve questions thus cost 15 ms a token each, where one costs 92. Of those 92, 72 are one reading of the 315 MB of matrices, and 11 are packing the adapter's first factors anew, which could be kept.

It runs on a thread of the split server, and not in the worker. That leaves training's engines alone, but uses no GPU, and only one core for each split server.

## Measured

`python -m benchmarks.speed.asking`, once: SmolLM2-360M, real servers, 80 ms and 5 Mbit/s, answers of three trips. The servers and the device shared one core of a loaded machine.

| | |
| --- | --- |
| A label, the median of 18 | **0.96 s**, of which the link is 0.33. The longest took 1.05 |
| The first, which loads the version | 4.0 s |
| The device's peak | **133 MB** |
| On the link | 53 KB |
| Answers equal to the local ones in float32 | 5 of 6 |

So the aim of a second is met narrowly, and only by a label of two tokens: each further one adds 0.17 s. After 10 s with no question the server closes the connection, and the next pays for a handshake.
The device's layer ran on a server's core. A scanner of 10 GFLOP/s would add about 0.1 s (computed). The adapter was nearly the base model, whose first tokens are less sure than a trained label's.

The answers that differ do so by rounding. On the small model, 60 of 60 equalled the whole model's with exact activations, and 59 in eight bits.

**Not tried:** a 1B model, questions during a busy night, and more than two devices at once.

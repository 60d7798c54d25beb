# Real data on a scanner

A new user's conversations were dropped as broken lines while `status` said done. Nothing over 192 tokens could be
trained, ever, and `--memory-mb 400` peaked at 554.

## Which tokens are the assistant's

transformers knows only if the template has `{% generation %}`, and most have not. Devices cannot carry transformers, so
they run the template in Jinja's sandbox themselves.

| Option | |
| --- | --- |
| Ship a marked template for each family, as TRL does | A list to keep up, and no help for a user's own. |
| Render each prefix of the conversation, and take the differences | Wrong for Qwen 3, which writes a turn otherwise once it is not the last. |
| **Prefixes where they hold; else swap the turn's content for a stand-in and see where the text changes** | Chosen, and later replaced by [a prompt for each turn](served-tokens.md). |

On the 220 templates in TRL 1.16 and three conversations (`benchmarks/data/chat_templates.py`), all 626 texts that transformers
renders equal ours, and so do all 360 marked spans. In the 266 unmarked cases our turns hold every answer and none of the
user's words. With the marks stripped we find exactly the same spans in 247 of 360. The differences that we read, those of the
one-turn conversation, are at a turn's edges: its header, an empty reasoning block, a last new line, or one turn marked in pieces.

## A mask with holes

A split server knows only how many of an example's last positions to predict. Sending it a mask would change every kernel.
Instead the answer runs from the first scored token to the end, and the device zeroes the gradient of the user's turns inside
it. The head's work on those is wasted.

Our mistake: the gradient was first divided by the number of scored tokens. The server bounds a row by the number of
answer positions, so it refused an honest device's long conversations as impossible, three legs running, and that device merged 34
of its 59 examples. No test of the mask could show it; an emulated night of chat did. It is now divided by the server's count.

## Long examples

A step used to have room for `batch * limit / 2` positions. At a limit of 2,048 that is 16,384, and a scanner with short
examples would have been cut to a batch of one or two. Now a step has room for the longer of 96 positions an example and
the device's own longest example. A device that cannot fit that is told a lower limit instead of being refused. The limit
was fixed in the ledger, though nothing that is merged depends on it, so it was simply taken out.

A slow device's first leg insists on four steps, to measure its pace. At 2,000 tokens those outran its ticket, and the
server's refusal lost the leg. It now hands in the steps that it has.

## Memory

The plan had counted only training. Now the device subtracts what it holds. That left Gemma 3 at 395 MB of 400, all
of it while the tokenizer loaded:

| Loading its 262,000 tokens | Peak | Time |
| --- | --- | --- |
| `Tokenizer.from_file` | 352 MB | 1.6 s |
| Parsed in Python, then `BPE(vocab, merges)` | 311 MB | 2.8 s |
| **Merges rewritten as `"a b"` first** | 172 MB | 1.2 s, and the rewriting |

A real device process, measured by `benchmarks/data/device_memory.py` on a few examples each:

| Model | Tokens each | `--memory-mb` | Peak | |
| --- | --- | --- | --- | --- |
| SmolLM2 135M | 190 | 400 | 109 | |
| SmolLM2 135M | 2,000 | 400 | 128 | |
| SmolLM2 135M | 2,000 | 130 | 86 | cut to 384 tokens |
| Gemma 3 270M | 2,000 | 400, 256 | 216, 216 | |
| 1B, with a stand-in tokenizer | 190 | 400 | 203 | half a batch |
| 1B, with a stand-in tokenizer | 2,000 | 512, 800 | 335, 334 | |

The third row is too cautious, since the second shows that the examples would just have fitted: plans are sized for
float32, and these kernels keep int8. A limit below the tokenizer's own peak cannot be kept, and gets a warning.

## Bytes

Counting messages misses handshakes and headers, which a metered link charges for. The kernel's counters for each socket have
them, for one system call a request. The cap is checked before each step and not on the socket, since a leg that is cut off
loses all the bytes that it has spent. A trial showed a capped device spending its night on deeper layers, and `status`
saying that it had 0 left. Both are mended.

# Training on the tokens that are served

A conversation was rendered once, whole, and its answers were then looked for in that text. Nothing compared what came
before an answer with the prompt that a server builds for it. Under a template whose prompt ends in `<think>`, a release
scored 100% in `evaluate` and answered 0 of 4 in `ask` (2001). The same template cut reasoning out of answers (2004).

To see how large the kind was, we put 16 conversations (plain, with a system turn, with reasoning in a field or inline,
with calls, and so on, of one and of three exchanges) through each of the 222 templates in TRL's repository, and held each
scored turn to `apply_chat_template(earlier turns, add_generation_prompt=True)`, id for id (`benchmarks/data/chat_templates.py`).
The tokenizer was the small model's, with each template's control tokens added.

| Of 3,552 | 0.3.0 | Now |
| --- | --- | --- |
| Trained rightly | 1,704 | 2,664 |
| Skipped, with a cause | 710 | 888 |
| Trained wrongly | 1,138 | 0 |
| ... after a prompt that is never served | 659 | 0 |
| ... without a part of the turn | 138 | 0 |
| ... with no end token, or with more after it | 616 | 0 |

The last row is the mildest, and overstates: it knows only the eos and the token that closes a plain answer.
Of the 888, 286 lose a turn or a call, 214 a reasoning field, and 144 have an answer with no reasoning under a prompt that opens some.

With SmolLM2's tokenizer and ten of those templates (Qwen 2.5 and 3, Llama 3.2, Gemma 3, Phi-3.5, Mistral, SmolLM 2 and 3,
DeepSeek-R1-Distill), `llama-server`'s `/apply-template` and `/tokenize` gave the trained ids for 183 of 183 prompts.

## The rule

For each scored turn, render its prompt, and render the conversation through that turn. The answer is the difference.
A turn joins the sequence of the turn before if its prompt's ids begin with that sequence. Otherwise it starts a new one.
`{% generation %}` marks are passed over, and the search for a turn inside a longer text is gone.

The prompt is tokenized by itself, as a server does it. A prompt that ends in a space would otherwise merge with the answer's
first word, into a token that the served model never sees there. The answer is then tokenized behind a new line or a
digit, because Llama 2's kind of tokenizer puts a space before a text that stands alone.

When the prompt is no prefix of the whole, real templates showed four cases:

| The template | What is trained |
| --- | --- |
| Rewrites the question once it is answered, as Mistral moves the system's text | Both texts are compared from the question's end |
| Has white space only in the prompt | The answer follows the prompt |
| Ends the prompt in a whole block, such as `<think></think>` | The answer follows the prompt |
| Ends the prompt in an opening, such as `<think>` | The answer as the line has it, if it has reasoning. Otherwise the line is skipped |

No list of tags tells the last two apart. The template is asked: given the opening as the beginning of an answer, does it cut it out?
Training a bare answer after an open `<think>` would satisfy `ask`, but it would teach an answer inside reasoning that never
closes, which a server that separates the two would not return as content. So it is skipped.

## Turns that the template rewrites

52 of the 222 templates cannot train three plain exchanges as one sequence, and 130 of the 444 conversations with calls need several.

| Option | |
| --- | --- |
| Score earlier turns as the history has them | Qwen 3's earlier turns lose their reasoning, and with `enable_thinking` off they follow another prompt. This was 0.3.0 |
| Skip such lines, or train only the last turn | Every longer conversation under Qwen 3 loses most of its answers |
| An example for each turn | Positions, receipts and the held-back sample count lines. A line would have several times the weight, and break the bound of differential privacy |
| Sequences end to end, in one example | A shared system turn counts again for each, so few fit in the limit |
| **Branches of one example, in the pass's prefix tree** | Chosen. The request gains one list of indices, and the kernels do not change |

These were weighed by reasoning, and only the last was built. An example keeps its last sequence where it always was, so code that
knows nothing of branches (fingerprints, votes, evaluation) still reads a true sequence. A line's shared text counts once in merged tokens.
There are at most 16 sequences, since a GPU gathers shared keys again for each.

In a night of three devices under a template that writes reasoning only in the last turn, with reasoning only in each line's first
answer, 876 lines were saved as 876 examples, and `ask` gave the reasoning and the right desk for 4 of 4 questions.

## A wrong guess: stop scoring at the end token

The new line after `<|im_end|>` is never written by a served model, so we first left it out. But an upgraded deployment has
stored centres and evaluation losses that count it. On a labelling task with SmolLM2, a device's sketch then had a cosine of 0.89
with its own sketch from 0.3.0, where two samples of the task have 0.96. Losses per token would have risen too, against the
best night on record. White space after the end token is scored again, and the cosine is 1.

## Cost

Milliseconds of one core for a conversation, at a limit of 1,024 tokens. An exchange has 32 words. Each figure is the range over
three runs of each release in turn, on a busy machine.

| Template | | 1 exchange | 4 | 16 | 100 |
| --- | --- | --- | --- | --- | --- |
| The small model's, which has marks | 0.3.0 | 0.33-0.37 | 1.0-1.2 | 3.2-5.0 | 67-74 |
| | Now | 0.39-0.41 | 1.2-1.8 | 7.2-9.5 | 113-129 |
| SmolLM2 | 0.3.0 | 0.49-0.55 | 1.7-1.9 | 7.9-11 | 167-235 |
| | Now | 0.35-0.52 | 1.3-1.9 | 11 | 168-173 |
| Llama 3.2 | 0.3.0 | 0.66-0.78 | 1.4-2.4 | 7.7-12 | 227-262 |
| | Now | 0.64-0.86 | 2.5-3.0 | 14-16 | 185-196 |
| Qwen 3 | 0.3.0 | 0.81-1.14 | 4.9-6.3 | 46-64 | 1,900-2,300 |
| | Now | 0.59-0.69 | 3.5-4.0 | 27-35 | 540-560 |

Templates with marks were rendered twice, and now twice for each turn, so they cost up to twice as much, and more if they are slow:
TRL's marked Qwen 3 went from 65 ms to 500 for 100 exchanges. Two things bound the cost. Text is cut before each end token, and each
piece is tokenized once for the conversation. Turns that a cut to the limit is sure to take are not rendered as answers: 500 exchanges
under Qwen 3 took 44 s, and take 2.2.

## End tokens (2002)

The head is frozen, and its input has a fixed length after the final norm. So the gap between two tokens' logits is at most the
root of the width times the distance between their rows, scaled by the norm's gain. That gives each token a probability that no
adapter can exceed. A token is refused if it can never be likelier than not.

| | Nearest other row, over the median distance | Highest probability |
| --- | --- | --- |
| SmolLM2-135M, `<\|im_end\|>` | 0.015 | 0.31 |
| SmolLM2-135M-Instruct, `<\|im_end\|>` | 0.15 | 1.00 |
| SmolLM2-135M, `<\|endoftext\|>` | 0.57 | 1.00 |

A test for equal rows would miss the first, and a limit on the distance would need a number between 0.015 and 0.15 with no reason behind it.
We trained LoRA of rank 16 on the base model for 100 steps, on four short answers. With `<|endoftext|>` the end had a probability of 1.00,
and with `<|im_end|>` 0.17. We had expected greedy decoding to run on too, but it stopped 20 times of 20. It is sampling, which servers do by default, that would mostly miss the end.
The bound is loose, so a token that passes may still be hard to learn. Qwen 2.5's base models, from which the report came, were not at hand.

A template can be added after `init`. The coordinator then does not refuse to start, since that would stop a fleet which trains only plain
pairs. It tells devices the token, and they skip conversations with that cause.

Evaluation already generated its answers, but from the trained prompt, and it stripped an answer that ran on in white space. Both are mended.

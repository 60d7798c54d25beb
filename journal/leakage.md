# What a curious split server can rebuild

**The problem.** No message has a field for text, but activations and gradients are functions of it. A weak attack would give
false comfort, so `fleettune leakage` should run the strongest that we can write. The attacker gets what a split server has: the
base model, the version, the ticket, and each step's tensors after the codec. It has no text of its own.

**Completions** need no search. The device's gradient is the server's own prediction less the label's row of the head, so the
server subtracts and looks the row up: 100% at every cut.

**Prompts.** Share of prompt tokens rebuilt (whole examples in brackets), on the small model, one leg of 16 steps over 128 real
dictionary entries, int8:

| attack | cut 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| nearest embedding | 1.6% (0) | 0.8% (0) | 2.9% (0) | 3.1% (0) | 0.5% (0) |
| a linear probe, fitted on random tokens | 99.8% (92) | 99.3% (80) | 97.4% (39) | 94.4% (21) | 78.6% (4) |
| left to right, testing the probe's best 24 | 100% (100) | 100% (100) | 98.8% (73) | 97.7% (59) | 97.3% (48) |
| and training a shadow of the device's layers | 100% (100) | 100% (100) | 100% (100) | 100% (98) | 98.6% (63) |
| **and searching on until a match is clear** | 100% (100) | 100% (100) | 100% (100) | 100% (100) | 100% (100) |

The first row is the attack that would have let us claim privacy. The third loses because the device's layers move as it trains,
which looks like a defence and is none: the server sent the gradients and has rebuilt the text, so it can take the same steps.

The final attack was also run on Kestrel's driver chats (int8) and on dictionary definitions (int4). Of those three runs' 15 cells,
14 were 100% in all columns, and one was 99.8% of prompt tokens and 98.4% of whole examples. All five cuts take about two minutes
on one core.

**So a deeper cut and a coarser codec protect nothing on this model, and split servers must be trusted with the text.** Not measured:
larger models (the search stops at 4,096 candidates, which is this model's whole vocabulary), a leg that starts from a trained
version (the attacker would know it too), and what fingerprints and adapters give away.

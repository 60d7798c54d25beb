# Learning from feedback

**The problem.** Drivers do not write examples. They give a thumb, and sometimes the right answer. Until 0.4.0 every such line was imitated, whatever its thumb.

## The objective

A study in one process, on the product's halves, codecs and Muon, compared objectives on banking77 (PolyAI; Casanueva et al., 2020; CC BY 4.0). The feedback was made from its labels, and a tenth of the thumbs were flipped.
The figures are exact answers in %, as means of three seeds, after two nights of 4,000 prompts. The release before had 60.8.

| Objective | Thumbs | 30% of thumbs-down corrected | Nine in ten thumbs-up missing | Only pairs |
| --- | --- | --- | --- | --- |
| Imitate everything, as before | 58.0 | 66.3 | 46.1 | |
| **Imitate thumbs-up and corrections** | **67.5** | **74.9** | **58.9** | **69.7** |
| Plus bounded unlikelihood | 68.4 | 75.8 | 34.2 | 65.0 |
| KTO | 32.2 | 51.6 | 0.0 | |
| KTO, with thumbs-down weighted 0.1 | 67.7 | 75.4 | 0.7 | |
| DPO | | 74.5 | | 6.1 |
| DPO plus imitation | | 75.7 | | 56.5 |

Nothing beat imitation by a point, and every negative term collapsed on mostly negative feedback, which is what people give. A weight of 0 is not the same as leaving a line out (47.8 against 58.9),
since Muon normalises the gradient and a step's length follows the tokens sent. So a bare thumbs-down is dropped as its row is loaded: before placing, holding back and batching.

## With real servers

`python -m benchmarks.quality.feedback` has the same set-up, with `fleettune up`, eight device processes, the shipped settings, and the release as `export` gives it. The aims were 5 points from thumbs and 12 with corrections.

| Seed | Thumbs: before, night 1, night 2 | Gain | With 30% corrected | Gain |
| --- | --- | --- | --- | --- |
| 0 | 58.2, 63.7, 63.7 | 5.5 | 57.3, 68.7, 76.3 | 19.0 |
| 1 | 57.5, 61.9, 64.3 | 6.8 | 55.8, 67.6, 74.3 | 18.5 |
| 2 | 58.2, 63.3, 65.9 | 7.7 | 58.4, 69.6, 75.1 | 16.7 |
| Mean | | **6.7** | | **18.1** |

A seed fixes the data and the thumbs, and not the order in which passes arrive, so its two first releases differ.
That run was made just before the change landed. At 6b4c7cdf the gains were 8.6, 9.9 and 7.8 from thumbs, and 17.3, 17.9 and 15.9 with corrections.
`benchmarks/results/feedback.jsonl` has both, in that order.

After each run, a night of 400 thumbs-down left every weight as it was.

## Smaller choices

| Question | Chosen | Why |
| --- | --- | --- |
| A verdict of 1 | A thumbs-up. Stars need `verdict=stars>=4` | KTO and rewards use 1. Any other number is refused with that advice, so a file of stars cannot pass `check` |
| A null verdict | Broken | It is the model's own answer, unrated. Imitating everything lost 2.8 points |
| No verdict field, though `--field` names one | A plain example | One device may follow labelled files and feedback with the same options |
| A thumbs-down with an unknown field | It waits | That field may be its correction |
| A conversation's earlier answers | Not scored | The verdict is on the last, and the others are the model's own |
| A thumbs-down in a followed file | Read again in each round | The application may write its correction there later. One in the queue is dropped, so that its text makes room |
| Its task, if it names none | That of most of its file or batch | It has no fingerprint. Counting the others by their clusters and these by their device's would bias each share |
| Where the shares are kept | In the ledger's state, for 14 nights | `status` begins at a snapshot, and sees only two nights of records |

A device counts a line in the round in which it first reads it, so a line that waits for a second night is not counted twice. After a lost state folder, a followed file's old thumbs-down are counted once more.

**The tutorial's first loop failed.** It rated five distinct questions 90 times each. The night overfitted them, its loss on the first night's examples rose from 0.000 to 0.096, and the devices rightly held it. With all 60 questions it is released.

**Not tried:** feedback from people, free text, and preferences between two passable answers, which DPO suits.

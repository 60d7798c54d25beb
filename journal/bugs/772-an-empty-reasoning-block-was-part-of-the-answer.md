# 772. An empty reasoning block was marked as part of the answer

**Found by** a model trying other projects' public bug reports.

**How it showed.** With Qwen 3's kind of template, a metric that parses the right answer raised, and a perfect night was not released. `ask` printed the block.

**Cause.** All that is scored was decoded as the answer.

**Fix.** What the template writes between the prompt and any answer is taken off, in the verdict, `evaluate` and `ask`.

**Test.** `test_an_empty_reasoning_block_is_no_part_of_an_answer`.

**Cost.** None.

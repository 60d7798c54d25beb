# 2150. Lines that differ only in their feedback are taken for equal

**How it showed.** Two files had the same prompts and answers, and other verdicts. The second was taken for a copy, was not trained, and progress let it be deleted. Under `--files unique`, so is a correction of an answer that is saved.

**Cause.** A line's verdict and correction are no part of what it is known by.

**Fix.** None yet. They should be part of it, in a way that leaves the lines of earlier releases as they are.

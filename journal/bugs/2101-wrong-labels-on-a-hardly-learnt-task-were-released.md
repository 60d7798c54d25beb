# 2101. Wrong labels on a task that was hardly learnt were released

**How it showed.** In one of 192 ruined nights (seed 372), swapped answers took accuracy from 21.5% to 10.3%, and the night was released.

**Cause.** Votes are losses. The mean loss fell by 1%, and four devices' 112 examples did not show the typical answer's rise of 7%. [The runs](../silence-is-not-consent.md).

**Fix.** None yet. A vote could also count the answers that a version gets right.

# 1620. A rebase trained a task's old and new answers together

**Found by** a model reading the rules of releases, and reproduced by one mending the store.

**How it showed.** Three devices trained a night, and then a night in which every label had changed. That was held, and released by hand. After a rebase they trained both, and the mixture was released with 97% right and a loss of 0.079 on the new answers. With the old ones left out it has 100% and 0.007.

**Cause.** A rebase left out only what was set aside. The word that the answers had changed ended the old examples' votes, and nothing else.

**Fix.** `rebase` does nothing until it is told `--earlier-answers leave-out` or `train`. The first parks a task's examples from before its last change, as a held night's are. A cluster remembers that change after it has dropped the review.

Always leaving them out was reasoned about, and not built. A night that liars got held is released by the same command, and the new model would then lose all that came before it.

**Left.** Nothing that is stored tells of a change before an earlier release's last 30 reviews (1242). A wiped device has no note of its examples' nights, as the runbook says. One choice covers all tasks. A cluster that was retired into one has [a choice of its own](1781-leave-out-parks-a-task-that-was-joined-later.md). Nothing says that any other retired cluster did the same task, so its examples are trained.

**Test.** `tests/ops/operator/test_outdated_answers.py`.

**Cost.** A script that rebases such a deployment must add the option.

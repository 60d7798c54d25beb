# How far back a rebase trains

**The problem.** A rebase sent every device back to its first example. If a task's answers had changed, the old and the new were then trained together. The ledger tried to work out where each task's last change lay, from overruled verdicts, rollbacks that undid rollbacks, and clusters retired into one another.
That took three flags and two refusals, and gave bugs 1620, 1701, 1780, 1781, 1846 and 1921, each found in the fix of the last. 1242 could not be closed at all, since an old release's ledger has no trace of a night that it held 30 verdicts ago.

**The options.**

| | Why not, or why |
| --- | --- |
| Keep inferring the last change | Answers can change without any verdict being overruled, and the fact is missing from old ledgers |
| Refuse until a round is given | Safe, but a script that wants only new examples has no round to give |
| A round for each task | Tasks are declared again after a rebase, and an example's cluster is only where it happened to train. One round for the fleet costs the other tasks some old examples |
| **One round, and none by default** | The operator knows the date. The default can train nothing wrong, and the command says how to get more |

**How.** With no round, each device keeps its position and its note of what is saved, as it already did under `privacy.epsilon`, so even a wiped disk trains nothing again. With a round, the ledger records it, and devices leave out what they saved before it.
One difference from the private case was easy to miss: the stored passes of a cut-off leg must be forgotten. They would otherwise be replayed at no weight into an adapter that never had them.

Nights that a hold or a rollback set aside are still left out, since that is a record and no guess.

**Cost.** A bare `rebase` used to train everything, and now trains only what is new. An operator who finds that out too late restores the rebase's own backup, and runs it again.

**Tests.** `tests/device/test_from_round.py` and `tests/ops/operator/test_rebase_choices.py`. They replace 206 lines of tests of the inference.

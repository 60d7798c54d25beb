# 1131. Running coordinators kept their old privacy settings

**Found by.** It was left over from bug 451. A model testing privacy found the stale rules by reading.

**Showed.** With `privacy.epsilon` written in the file and no rebase, the schedule opened nights without noise. A coordinator that had not been restarted told devices of no new rule for secrets.

**Cause.** Each read its own copy of the file, once.

**Fix.** A coordinator reads `[privacy]` again at each heartbeat, and before it opens a round. Heartbeats say what each wants, and all go by the strictest (`coordinator/privacy.py`). If the leader cannot read that table, it opens no round.
The rules are not put in the ledger, since one may spell out a secret.

**Test.** `tests/coordinator/test_wanted_privacy.py`.

**Cost.** A file that is not valid TOML holds up scheduled nights, and `status` says so. What a coordinator last asked for stands until it returns, or the others restart.

**Left.** A round that is open goes on. A coordinator with a stale file knows no better until it has heard another, which takes a second if one is up. A file that only the operator's machine has stops only `fleettune open`.

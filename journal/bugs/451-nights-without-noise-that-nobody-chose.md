# 451. Nights without noise that nobody chose

**Showed.** `fleettune rebase`, with a file that lacked `privacy.epsilon`, had all 20 protected examples trained again without noise, and said nothing of privacy. Exported cards promised ε "for all of its deployment's adapters".
And with ε written in the file but no rebase, `fleettune open` trained without noise while `check` quoted that ε.

**Cause.** The rebase took a missing setting for a decision. Only starting servers and exports compared the file with the ledger's terms.

**Fix.** The rebase refuses without `--end-privacy`, and `open` refuses an ε that is not in force. The card speaks of the adapters made with its values.

**Not chosen.** Parking the examples when ε is unset: a fleet that finds itself too small for ε would have to free them on every device.

**Limits.** Running servers still opened scheduled nights on the old terms, until bug 1131 was mended.

**Test.** The two rebases of `tests/security/test_differential_privacy.py`.

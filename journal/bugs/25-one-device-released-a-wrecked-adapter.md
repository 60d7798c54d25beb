# 25. A night's only trainer was its whole panel

**Showed.** One stolen scanner, or one honest newcomer, took a task from 100% to 0% on a night when the others had nothing new.

**Found by.** The review of `850ef65`.

**Cause.** Only that night's trainers were asked to measure, and a missing earlier example counted as no harm.

**Fix.** The ledger remembers the devices that a release serves (`ledger/witnesses.py`). They are asked, idle or not, and a
verdict needs a quarter of them or eight, switched off or not, and two in a cluster of three or more. A newcomer can speak only against a
version.

**Test.** `tests/coordinator/test_witnesses.py`: idle devices, a stolen device that shuts others out, and a fleet that is
replaced.

**Cost.** An idle device that is drawn stays until the round closes. If over three quarters of a cluster's devices are off, its
night is not released. A fleet that is replaced at once waits seven rounds, or for `fleettune release`. The ledger's state has a
name for each served device.

# 710. `upgrade` swapped in an empty ledger

**Found by** a model testing the operator's tools.

**How it showed.** `fleettune versions`, or a server on another machine, ran while `upgrade` took its backup. The upgrade cancelled the backup, swapped the stores and exited with 0. Every enrolment and version was gone.

**Cause.** The new store answered anybody at the usual ports, and every reader of the ledger writes a tick. `upgrade` took any log that was not empty for the finished ledger.

**Fix.** Nodes that `upgrade` runs serve no other client, of this release or of 0.2.0. A machine swaps only once the new ledger has an origin, which only a restored backup gives it, and the new store records that it replaces the one on this machine's disks.
Anything else is refused, and the old files stay. [The options](../upgrades.md#from-020).

A deployment that was struck gets its ledger back from the nodes' `before-upgrade/`, as `docs/upgrading.md` says.
`restore` has no such mistake: it compares the store's entries with the backup's. `rebase` and `rekey` swap no store.

**Tests.** `tests/upgrade/test_other_writers.py`.

**Cost.** Commands fail during an upgrade, with one line. Store nodes have one more call. Each machine reads the converted snapshot once.

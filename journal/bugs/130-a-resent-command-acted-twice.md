# 130. A resent command could act twice

**Showed.** On the rules: a copy of a `rollback` that landed after an outage undid a later command.

**Found by.** A developer at work on the store.

**Cause.** The store knows a resent append for 15 minutes by its wall clock. The ledger rejected a command that was ten minutes old by its own clock, which
stands still while no server runs. So a copy could be forgotten by the one and still young to the other.

**Fix.** The ledger remembers each command's nonce for those ten minutes, so one clock decides both. The copy can still land in the log: NATS has no deadline for a
message, and a longer memory would grow with every record. A server's record needs no such memory, since the rules take any that comes late.

**Test.** `tests/ops/operator/test_late_commands.py`.

**Cost.** A field in the state.

"""The ledger: one ordered log of proposals, and the rules that every reader applies to it alike.

`records` says what can be proposed, `state` what the log adds up to, `rules` how one leads to the other, and
`replica` keeps a process's copy of the state up to date. `snapshots` and `compaction` bound the log, and `versioning`
keeps releases with different rules apart.
"""

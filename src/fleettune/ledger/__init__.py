"""The ledger's records, and the rules that every reader applies to them alike. Pure functions, with no I/O.

`records` says what can be proposed, `state` what the log adds up to, and `rules` how one leads to the other.
`versioning` keeps releases with different rules apart. The log itself is in `store`, where `follower` keeps a process's
copy of the state up to date.
"""

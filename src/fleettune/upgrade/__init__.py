"""Opens what an earlier release stored.

A log holds proposals, so only the rules that wrote it can say what it means. `frozen` runs that release from an archive
to get the log's final state, `from_rules_*` convert the state, and `backups` makes a backup of this release from it.
"""

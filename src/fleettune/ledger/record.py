"""The base of all that can be written to the ledger."""

import msgspec


class Record(msgspec.Struct, tag=True, frozen=True, array_like=True, gc=False):
    """Stored by position: add new fields only at the end, with defaults."""

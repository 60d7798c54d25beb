"""What an operator may set on an aggregator."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Settings:
    budget_mb: int = 256
    """Memory for updates on their way in. Others wait, unread, on their devices. One is always let in."""
    version_mb_s: float = 2.0
    """What each cluster's versions may write. They come sooner when many devices wait for receipts, and at least
    every 40 s."""
    ledger_rounds: int = 14
    """The rounds of which the store keeps every record. `fleettune archive` copies them out, to keep for longer."""

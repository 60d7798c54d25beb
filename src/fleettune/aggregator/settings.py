"""What an operator may set on an aggregator."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Settings:
    budget_mb: int = 256
    """Memory for updates on their way in. Others wait, unread, on their devices. One is always let in."""

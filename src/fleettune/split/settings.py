"""What an operator may set on a split server."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Settings:
    seats: int = 96
    """The most legs at once. Coordinators fill only as many as keep the server busy."""
    gpu_seats: int = 1024
    """The same on a GPU, as far as its memory allows. Each GPU goes to one split server; with 0, none is used."""
    budget_mb: int | None = None
    """Memory for seats, versions and graphs, beside the model's own weights. By default 1024, or more for a model
    that needs it: enough for two graphs and four legs."""

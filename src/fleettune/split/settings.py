"""What an operator may set on a split server."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Settings:
    slots: int = 128
    """The most legs at once. Coordinators fill only as many as keep the server busy."""
    budget_mb: int | None = None
    """Memory for slots, replicas and graphs, beside the model's own weights. By default 1024, or more for a model
    that needs it: enough for three graphs, four replicas and sixteen slots."""
    gpu: bool = False
    """Whether to take a GPU that no other split server has. The default budget is then its free memory."""

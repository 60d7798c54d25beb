"""What an operator may set on a split server."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Settings:
    slots: int | None = None
    """A limit on its legs at once. None is needed: a server asks for legs until it is busy, or out of memory."""
    budget_mb: int | None = None
    """Memory for slots, weights and graphs, beside the model's own. By default 1024, or more for a model that needs
    it."""
    gpu: bool = False
    """Whether to compute on a GPU that no other split server has. The default budget is then its free memory, up to
    its share of the host's."""

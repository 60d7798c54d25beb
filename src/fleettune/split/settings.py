"""What an operator may set on a split server."""

from dataclasses import dataclass

SERVERS_A_GPU = 4
"""One of them brings it to the worker. They share one or two cores for an H200 (journal/one-host-for-eight.md)."""


@dataclass(frozen=True)
class Settings:
    # A limit caps the memory that legs take. Its gain was not measured. Off, since a server finds its own limit. Set it
    # where memory is short (journal/admission.md).
    slots: int | None = None
    """A limit on its legs at once. None is needed: a server asks for legs until it is busy, or out of memory."""
    budget_mb: int | None = None
    """Each core's memory for slots, weights, sums and graphs, beside the model's own. By default 1024, or more for a
    model that needs it."""
    # Its gain was not measured: only the small model has run on a GPU, and learnt as on a core. With a stand-in for
    # one, its host fed 50,000 to 100,000 tokens a second at 1B. Off for that reason, and since a server that finds no
    # GPU does not start. Turn it on for a model that is too slow on cores, once `make gpu` passes on that machine
    # (journal/gpu.md, journal/gpu-on-the-worker.md).
    gpu: bool = False
    """Whether `split` counts GPUs. The default budget is then each one's free memory, and the host's for slots."""
    # Its gain was not measured. Each worker holds the model and every cluster's weights, and sums cross between workers
    # as between machines, so one is the default. Raise it on a machine with several memory nodes
    # (journal/one-worker.md).
    workers: int = 1
    """How many workers each machine's cores are parted among."""

"""A cluster's adapter as it was published."""

from msgspec import Struct


class Version(Struct, frozen=True, gc=False):
    number: int
    generation: int
    """Counts changes of the weights. A version that is only renumbered keeps it."""
    weights: str = ""
    """A blob; empty for the initial adapter."""
    rank: int = 0
    lineage: int = 0
    """Inherited from version to version. It rises when work in flight can no longer be trusted: see `lineage.py`."""
    tokens: int = 0
    """The scored tokens behind these weights, from all nights. The learning rate falls with them."""
    lead: str = ""
    """A blob: what the replica's weights had over these, which later versions take in."""

    @property
    def sha256(self) -> str:
        """Of its weights, in hexadecimal. It is empty for the initial adapter."""
        return self.weights[-64:]

    @property
    def blobs(self) -> set[str]:
        return {self.weights, self.lead} - {""}

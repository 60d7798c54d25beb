"""The store's errors. Those that mean "try again later" share one base class."""

from fleettune.errors import UserError


class OtherStore(UserError):
    """The store has begun anew or gone back, so what this process has read no longer holds."""

    def __init__(self) -> None:
        super().__init__("The store has been emptied or restored since this process began: start it again.")


class StoreUnavailable(Exception):
    """No answer in time. A write may or may not have been saved."""


class StoreFull(StoreUnavailable):
    """The write was refused for lack of space."""


class Trimmed(StoreUnavailable):
    """The log no longer holds the next entry. Its reader must start again from a snapshot."""


class BlobMissing(StoreUnavailable):
    """No node that answered holds a sound copy of the blob."""

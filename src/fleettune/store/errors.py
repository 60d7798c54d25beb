"""The store's errors. Each means "try again later", so all share one base class."""


class StoreUnavailable(Exception):
    """No answer in time. A write may or may not have been saved."""


class StoreFull(StoreUnavailable):
    """The write was refused for lack of space."""


class Trimmed(StoreUnavailable):
    """The log no longer holds the next entry. Its reader must start again from a snapshot."""


class BlobMissing(StoreUnavailable):
    """No node that answered holds a sound copy of the blob."""

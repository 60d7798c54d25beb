"""What an operator may set on the store."""

from dataclasses import dataclass
from urllib.parse import urlsplit

from fleettune.store.blobs.calls import NODES, is_place


@dataclass(frozen=True)
class Settings:
    max_gb: float = 64.0
    """The disk that each store node may fill: a quarter for the ledger, and the rest for blobs, wherever they are."""
    blobs: str = NODES
    """Where updates and versions are kept. "nodes" is a copy on each node of a group. "folder" is one copy on one
    machine, which one damaged file loses. "s3://BUCKET/PREFIX" is your bucket, with its credentials in s3.toml in each
    store machine's folder of keys. To change it, back up and restore."""
    s3_endpoint: str | None = None
    """The bucket's server, such as "https://s3.example.com". Unset, it is Amazon's for the region."""
    s3_region: str = "us-east-1"
    """The bucket's region."""

    def __post_init__(self) -> None:
        if not is_place(self.blobs):
            raise ValueError(f'blobs is {self.blobs!r}: write "folder", "nodes" or "s3://BUCKET/PREFIX"')
        if self.s3_endpoint is not None:
            if (url := urlsplit(self.s3_endpoint)).scheme not in ("http", "https") or not url.hostname:
                raise ValueError(f's3_endpoint is {self.s3_endpoint!r}: write a URL, as in "https://s3.example.com"')
            if not self.blobs.startswith("s3://"):
                raise ValueError('s3_endpoint is set, and blobs names no bucket: set blobs = "s3://BUCKET/PREFIX"')
        if not self.s3_region.replace("-", "").isalnum():
            raise ValueError(f's3_region is {self.s3_region!r}: write a name such as "eu-west-1"')

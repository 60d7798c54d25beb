"""What clients and nodes must agree on: the streams, their subjects, and the ports of a node."""

from dataclasses import dataclass

from fleettune.errors import UserError

NODES_PER_GROUP = 3

LOG_STREAM = "LOG"
LOG_SUBJECT = "log"
LOG_ECHO = "echo"  # where the leader repeats each entry once it is committed
BLOB_STREAM = "BLOBS"
BLOB_PREFIX = "blob"
BUS_PREFIX = "bus"
READ_PREFIX = "$JS.API.DIRECT.GET"  # answered by one node from its own disk

CHUNK_BYTES = 1 << 20
LARGEST_MESSAGE = 8 << 20


def streams_of(group: int) -> tuple[str, ...]:
    return (LOG_STREAM, BLOB_STREAM) if group == 0 else (BLOB_STREAM,)


def server_name(group: int, index: int) -> str:
    """A node's identity in Raft, for life."""
    return f"store-{group}-{index}"


@dataclass(frozen=True)
class Address:
    """A node listens on three ports in a row: for clients, for its peers' routes, and for its peers' gates."""

    host: str
    port: int

    @classmethod
    def parse(cls, text: str) -> "Address":
        host, _, port = text.rpartition(":")
        if not host or not port.isdecimal() or not 0 < int(port) < 65534:
            raise UserError(f"{text!r} is not the address of a store node: write host:port.")
        return cls(host, int(port))

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def route_port(self) -> int:
        return self.port + 1

    @property
    def gate_port(self) -> int:
        return self.port + 2

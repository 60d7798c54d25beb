"""What clients and nodes must agree on: the stream, the subjects, and the ports of a node."""

from dataclasses import dataclass

from fleettune.errors import UserError

NODES_PER_GROUP = 3

LOG_STREAM = "LOG"
COMMITTED = "committed"  # where the leader repeats each entry to the nodes, once it has its place in the order
STREAM_READ = f"$JS.API.DIRECT.GET.{LOG_STREAM}"
ECHO = "echo"  # where a node repeats each entry to its own clients, once it is confirmed
READ, NOTE = "read", "note"  # answered by the node that is asked
BUS_PREFIX = "bus"
ENTRY_ID, ORIGINAL_TIME = "Nats-Msg-Id", "Original-Time"

LARGEST_MESSAGE = 8 << 20


def log_subject(generation: int) -> str:
    """An append names its generation, so a late copy of it cannot land in another."""
    return f"log.{generation}"


def status_subject(index: int) -> str:
    """Where a node tells its peers how far it has synced."""
    return f"status.{index}"


def copy_subject(index: int) -> str:
    """Where a node supplies its peers."""
    return f"copy.{index}"


def server_name(group: int, index: int) -> str:
    """A node's name in Raft."""
    return f"store-{group}-{index}"


@dataclass(frozen=True)
class Address:
    """A node listens on three ports in a row: for clients and gates, for its peers' routes, and for its own use."""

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
    def server_port(self) -> int:
        return self.port + 2

"""The calls of fleet.proto as typed values, so that clients, servers and anything between them share one list."""

from dataclasses import dataclass
from typing import Generic, TypeVar

from google.protobuf.message import Message

from fleettune.wire import fleet_pb2 as pb

Request = TypeVar("Request", bound=Message)
Reply = TypeVar("Reply", bound=Message)

PROTOCOL = 4
"""Rises with a release whose devices and servers cannot work with the last one's. Release 0.1.0 named none."""
LONGEST_KIND = 32
PROTOCOL_HEADER = "fleettune-protocol"
SLOWEST_BYTES_PER_S = 20_000
"""The slowest upload of an update that either end waits for."""
MAX_EXAMPLES = 10**7
"""The most that a device may say that it has left."""
MOST_CANDIDATES = 4
"""The most clusters among which a device chooses by its loss."""
KEPT_PASSED, KEPT_WAITING = 3, 2
"""Of each cluster, a device keeps the examples of so many nights that have passed, and so many that may yet."""
KEPT_ROUNDS = 30
"""It keeps none for longer."""
FOLLOWED_NIGHTS = 7
"""A device follows a cluster that has no name until it has trained for so many nights without it."""
LONGEST_RULE_LABEL = 40
MOST_COUNTED_RULES = 8
"""The rules for secrets whose counts one check-in gives."""
ASKING_TICKET_S = 300.0
"""So long after a rollback, a device that has not heard of it can still ask the withdrawn version."""
MOST_AVOIDED = 8
"""The most split servers that a device names as having failed its question."""
MOST_MEASURED = 128
"""The most examples in one device's measurement."""


def short_hash(sha256: str) -> int:
    """As a `HelloReply` names weights. It is 0 for the base model."""
    return int(sha256[:16] or "0", 16)


@dataclass(frozen=True)
class Call(Generic[Request, Reply]):
    role: str
    name: str
    request: type[Request]
    reply: type[Reply]

    @property
    def service(self) -> str:
        return f"fleettune.{self.role.capitalize()}"

    @property
    def path(self) -> str:
        return f"/{self.service}/{self.name}"


HELLO = Call("coordinator", "Hello", pb.HelloRequest, pb.HelloReply)
CHECK_IN = Call("coordinator", "CheckIn", pb.CheckInRequest, pb.CheckInReply)
CANDIDATES = Call("coordinator", "Candidates", pb.CandidatesRequest, pb.CandidatesReply)
CATALOGUE = Call("coordinator", "Catalogue", pb.CatalogueRequest, pb.CatalogueReply)
FETCH = Call("coordinator", "Fetch", pb.FetchRequest, pb.FetchReply)
MEASURE = Call("coordinator", "Measure", pb.MeasureRequest, pb.MeasureReply)
ADAPTER = Call("coordinator", "Adapter", pb.AdapterRequest, pb.AdapterReply)
COMPARE = Call("coordinator", "Compare", pb.CompareRequest, pb.CompareReply)
HOLDINGS = Call("coordinator", "Holdings", pb.HoldingsRequest, pb.HoldingsReply)
ASKING = Call("coordinator", "Asking", pb.AskingRequest, pb.AskingReply)
LOCATE = Call("coordinator", "Locate", pb.LocateRequest, pb.LocateReply)
LISTEN = Call("coordinator", "Listen", pb.ListenRequest, pb.ListenReply)
JOIN = Call("coordinator", "Join", pb.JoinRequest, pb.JoinReply)
OPEN = Call("split", "Open", pb.OpenRequest, pb.OpenReply)
FORWARD = Call("split", "Forward", pb.ForwardRequest, pb.ForwardReply)
BACKWARD = Call("split", "Backward", pb.BackwardRequest, pb.BackwardReply)
CLOSE = Call("split", "Close", pb.CloseRequest, pb.CloseReply)
EVALUATE = Call("split", "Evaluate", pb.EvaluateRequest, pb.EvaluateReply)
PREDICT = Call("split", "Predict", pb.PredictRequest, pb.PredictReply)
ASK = Call("split", "Ask", pb.AskRequest, pb.AskReply)
RECOUNT = Call("aggregator", "Recount", pb.RecountRequest, pb.RecountReply)
HAND_IN = Call("aggregator", "HandIn", pb.HandInRequest, pb.HandInReply)
STORE_LIST = Call("aggregator", "StoreList", pb.StoreListRequest, pb.StoreListReply)
FETCH_LIST = Call("aggregator", "FetchList", pb.FetchListRequest, pb.FetchListReply)
UPLOADS = FORWARD, BACKWARD, PREDICT, HAND_IN, STORE_LIST
"""The calls whose requests may be long in arriving."""

PIECE_BYTES = 256 << 10
"""The most of a download in one reply."""
PAGE_BYTES = 64 << 10
"""The most of a device's list in one request."""
MOST_LIST_BYTES = 16 << 20
"""The most that the store keeps of one device's list."""
MOST_UNLISTED_LEGS = 16
"""The ledger keeps so many saved legs that a device's list does not tell of. The device then adds to its list."""
CHECK_IN_HOLD_S = 10.0
"""The longest that a coordinator holds a check-in while it looks for a slot."""


def is_a_kind(label: str) -> bool:
    """Whether a device may report under it."""
    return 0 < len(label) <= LONGEST_KIND and label.isprintable()

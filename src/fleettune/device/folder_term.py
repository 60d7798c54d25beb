"""One start of a state folder, and the term by which it has the device's name: see `ledger/folder_terms.py`."""

import secrets
from contextlib import suppress
from pathlib import Path

from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import depot_of
from fleettune.wire.files import replace_file

TERM_FILE = "term"
"""It holds the folder's latest term, or the word `fenced`."""
_FENCED = "fenced"


class Fenced(UserError):
    """Another state folder has this device's name. This one keeps its examples, and needs a name of its own."""

    def __init__(self, folder: Path, name: str) -> None:
        in_depot = ", or with its depot's token and a `--name SERIAL` of its own" if depot_of(name) != name else ""
        super().__init__(
            f"Another state folder has the name {name}, so {folder} is refused. It keeps all of its examples. "
            f"If this machine is a clone, start it with a token from `fleettune enroll NEW-NAME`{in_depot}. "
            f"If the other folder is gone for good, start it with a new token from `fleettune enroll {name}`."
        )


def is_fenced(folder: Path) -> bool:
    return _noted(folder) == _FENCED


class Term:
    def __init__(self, folder: Path, name: str, serial: bytes = b"") -> None:
        """Draws a term, which the next `Hello` takes. Raises `Fenced` if the folder has been refused before."""
        if is_fenced(folder):
            raise Fenced(folder, name)
        self._folder, self._name, self._serial = folder, name, serial
        noted = _noted(folder)
        self._former = int(noted) if noted.isdecimal() else 0
        self._drawn = 1 + secrets.randbits(52)
        self._to_replace: int | None = self._former
        """The term that had the name when it last heard, or None once it has the name."""

    @property
    def number(self) -> int:
        """What its calls carry. That is 0 until it has the name."""
        return self._drawn if self._to_replace is None else 0

    def sign(self, request: pb.HelloRequest) -> None:
        request.folder_term = self._drawn
        request.ClearField("start")
        if self._to_replace is not None:
            request.start.CopyFrom(pb.Start(former=self._former, replaces=self._to_replace, serial=self._serial))

    def hear(self, reply: pb.HelloReply) -> bool:
        """Returns whether it has the name. If not, as after a restore of the ledger, it must say hello again."""
        if reply.HasField("other_term"):
            self._to_replace = reply.other_term
            return False
        self._to_replace = None
        if self._former != self._drawn:
            with suppress(OSError):  # a full disk must not keep a rollback out. The next start looks like an old disk
                replace_file(self._folder / TERM_FILE, str(self._drawn).encode())
                self._former = self._drawn
        return True

    def last_words(self) -> pb.HelloRequest:
        """Tells a coordinator that this folder has heard its refusal."""
        return pb.HelloRequest(folder_term=self._former, is_fenced=True)

    def fence(self) -> Fenced:
        """Notes that the folder is refused, and returns the error to raise."""
        with suppress(OSError):  # the ledger remembers it too
            replace_file(self._folder / TERM_FILE, _FENCED.encode())
        return Fenced(self._folder, self._name)


def _noted(folder: Path) -> str:
    path = folder / TERM_FILE
    return path.read_text(errors="replace") if path.exists() else ""

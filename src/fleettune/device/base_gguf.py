"""The base model's GGUF file on a device, for llama.cpp. It is fetched a piece at a time, and appears only whole."""

import logging
from collections.abc import Callable
from pathlib import Path

from fleettune.device.download import alone_in, append_piece, sha256_of
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)


class BaseGguf:
    """`model/base.gguf` links to a file that is named by its hash. Another process may be fetching it too."""

    def __init__(self, servers: Servers, model_folder: Path, hello: pb.HelloReply) -> None:
        self._servers, self._hello = servers, hello
        self.link = model_folder / "base.gguf"
        self._place = model_folder / f"base.{hello.gguf_sha256.hex()[:16]}.gguf"
        self._draft = self._place.with_suffix(".gguf.draft")

    @property
    def is_wanting(self) -> bool:
        """Whether the servers offer a file that is not here."""
        is_here = self._place.exists() and self.link.resolve() == self._place.resolve()
        return bool(self._hello.gguf_sha256) and not is_here

    def drop_if_damaged(self) -> None:
        with alone_in(self.link.parent):
            if self._place.exists() and sha256_of(self._place) != self._hello.gguf_sha256:
                log.warning("%s is damaged, and will be downloaded again.", self.link)
                self._place.unlink()

    def fetch(self, may_go_on: Callable[[int], bool] = lambda _: True) -> None:
        """Continues the download until it is whole, or `may_go_on` is false. That is given the latest round.

        Raises `Refused` at the cap, `OSError` without room, and `TryAgain` if the coordinators' files differ.
        """
        offset, reply = 0, pb.FetchReply(round=self._hello.round)
        while True:
            with alone_in(self.link.parent):
                self._remove_all_but(self.link, self.link.resolve(), self._place, self._draft)
                if not self._place.exists():
                    offset = append_piece(self._draft, offset, reply.data, self._hello.gguf_bytes)
                if self._place.exists() or offset >= self._hello.gguf_bytes:
                    return self._put_in_place()
            if not may_go_on(reply.round):
                return
            reply = self._piece_at(offset)

    def _piece_at(self, offset: int) -> pb.FetchReply:
        try:
            reply = self._servers.fetch(pb.FetchRequest(gguf_sha256=self._hello.gguf_sha256, offset=offset))
        except Refused as refusal:
            if refusal.reason != Reason.MALFORMED:
                raise
            raise TryAgain("a coordinator has another GGUF file of the base model, or none") from None
        if not reply.data:
            raise TryAgain("a coordinator's GGUF file of the base model is cut short")
        return reply

    def _put_in_place(self) -> None:
        if not self._place.exists():
            if sha256_of(self._draft) != self._hello.gguf_sha256:
                self._draft.unlink()
                raise TryAgain("the base model's GGUF file did not arrive as it was offered")
            self._draft.replace(self._place)
        new_link = self.link.with_name("base.link.gguf")
        new_link.symlink_to(self._place.name)
        new_link.replace(self.link)
        self._remove_all_but(self.link, self._place)
        log.info("The base model is in %s.", self.link)

    def _remove_all_but(self, *kept: Path) -> None:
        for path in self.link.parent.glob("base.*.gguf*"):
            if path.name not in (each.name for each in kept):
                path.unlink()

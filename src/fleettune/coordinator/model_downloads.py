"""Hands the base model out to devices, a piece at a time, so that a download resumes anywhere and holds no memory."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

from fleettune.errors import UserError
from fleettune.model.base import BaseModel
from fleettune.model.end_token import unlearnable_closing
from fleettune.model.gguf_export import model_of
from fleettune.model.parts import Part, identity_of, parts_of
from fleettune.model.tokenizer_settings import BARE_PAIRS, UNLEARNABLE_END, open_tokenizer
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PIECE_BYTES
from fleettune.wire.refusals import Reason, Refused, TryAgain

READERS = 4
MAX_WAITING = 1024


def read_gguf(path: Path | None, base: BaseModel) -> Part | None:
    """Hashes the operator's GGUF file. Raises `UserError` unless it comes from an `export-base` of this model."""
    if path is None:
        return None
    if model_of(path) != identity_of(base):
        fix = "remove `model_gguf` until you have written one with `fleettune export-base`"
        raise UserError(f"{path} was not made from this deployment's base model: {fix}.")
    part = Part(path.name, b"", ((path, 0, path.stat().st_size),))
    _ = part.sha256
    return part


class ModelDownloads:
    def __init__(
        self,
        base: BaseModel,
        ledger: Ledger,
        check_enrolled: Callable[[str], Awaitable[object]],
        gguf: Part | None = None,
    ) -> None:
        self._ledger, self._gguf = ledger, gguf
        self._parts = parts_of(base.folder)
        self._chat = open_tokenizer(base.folder)[1]
        if token := unlearnable_closing(base):  # as in a template that was added after `init`
            self._chat[UNLEARNABLE_END] = token
        self._check_enrolled = check_enrolled
        self._readers = asyncio.Semaphore(READERS)
        self._waiting = 0

    async def catalogue(self, device: str, request: pb.CatalogueRequest) -> pb.CatalogueReply:
        await self._check_enrolled(device)
        chat = self._chat | ({BARE_PAIRS: "yes"} if self._ledger.state.bare_pairs else {})
        return pb.CatalogueReply(
            sizes=[part.size for part in self._parts], hashes=[p.sha256 for p in self._parts], chat=chat
        )

    def offer_gguf(self, hello: pb.HelloReply) -> None:
        if self._gguf:
            hello.gguf_sha256, hello.gguf_bytes = self._gguf.sha256, self._gguf.size

    async def fetch(self, device: str, request: pb.FetchRequest) -> pb.FetchReply:
        await self._check_enrolled(device)
        part = self._parts[request.part] if request.part < len(self._parts) else None
        if request.gguf_sha256:
            part = self._gguf if self._gguf and self._gguf.sha256 == request.gguf_sha256 else None
        if not part or request.offset >= part.size:
            raise Refused(Reason.MALFORMED, "the model has no such piece")
        if self._waiting >= MAX_WAITING:
            raise TryAgain("too many devices are downloading")
        self._waiting += 1
        try:
            async with self._readers:
                data = await asyncio.to_thread(part.read, request.offset, PIECE_BYTES)
        finally:
            self._waiting -= 1
        return pb.FetchReply(data=data)

"""A device gets the operator's GGUF file of the base model whole, within its cap, or not at all."""

import asyncio
import hashlib
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.model_downloads import ModelDownloads, read_gguf
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.adopting import Adopting
from fleettune.device.base_gguf import BaseGguf
from fleettune.device.download import remove_parts
from fleettune.device.limits import Limits
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.gguf_export import export_base
from fleettune.model.parts import Part
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PIECE_BYTES
from fleettune.wire.refusals import TryAgain
from tests.support.models import model_with_a_tokenizer

BASE = BaseModel(SMALL_MODEL)


class Offer:
    """A coordinator's real downloads, as a device's `Servers` see them."""

    def __init__(self, folder, pieces: float) -> None:
        self.data, self.round, self.limits = os.urandom(int(pieces * PIECE_BYTES)), 1, Limits()
        (path := folder / f"{hashlib.sha256(self.data).hexdigest()}.gguf").write_bytes(self.data)
        self.downloads = ModelDownloads(BASE, Mock(), AsyncMock(), Part("", b"", ((path, 0, len(self.data)),)))
        (folder / "model").mkdir(exist_ok=True)

    def hello(self, **fields) -> pb.HelloReply:
        self.downloads.offer_gguf(reply := pb.HelloReply(round=self.round, **{"reviewed": True} | fields))
        return reply

    def fetch(self, request: pb.FetchRequest) -> pb.FetchReply:
        reply = asyncio.run(self.downloads.fetch("a", request))
        self.limits.traffic.down += len(reply.data)
        return pb.FetchReply(data=reply.data, round=self.round)


def adopting(offer: Offer, folder) -> Adopting:
    disk = SimpleNamespace(model=folder / "model")
    return Adopting(offer, Mock(), disk, folder, offer.limits, measures=False, fetches=True)


def test_a_capped_device_takes_several_days_and_pays_for_no_byte_twice(tmp_path):
    offer, link, spent = Offer(tmp_path, pieces=7.5), tmp_path / "model/base.gguf", []
    offer.limits.bytes_a_night = 4 * PIECE_BYTES
    AdapterFolder(tmp_path).want_gguf()
    for offer.round in (1, 2, 3):
        assert not link.exists()
        offer.limits.count_from(offer.round)
        while adopting(offer, tmp_path).fetch_base_gguf(offer.hello()):
            pass
        spent.append(offer.limits.spending[1])
    assert link.read_bytes() == offer.data
    assert max(spent) < offer.limits.bytes_a_night and sum(spent) == len(offer.data)


def test_it_is_fetched_only_if_the_device_wants_gguf_and_has_had_the_nights_release(tmp_path):
    device = adopting(offer := Offer(tmp_path, pieces=0.5), tmp_path)
    assert not device.fetch_base_gguf(offer.hello())
    AdapterFolder(tmp_path).want_gguf()
    for too_soon in ({"open": True, "reviewed": False}, {"reviewed": False}, {"fetch_in_s": 9}):
        assert not device.fetch_base_gguf(offer.hello(**too_soon))
    assert offer.limits.traffic.down == 0 and device.fetch_base_gguf(offer.hello())


def test_a_new_round_interrupts_it(tmp_path):
    hello = (offer := Offer(tmp_path, pieces=5)).hello()
    AdapterFolder(tmp_path).want_gguf()
    offer.round = 2
    adopting(offer, tmp_path).fetch_base_gguf(hello)
    assert offer.limits.traffic.down == PIECE_BYTES


def test_the_old_file_stays_in_use_until_its_successor_is_whole(tmp_path):
    old, new, folder = Offer(tmp_path, pieces=1.5), Offer(tmp_path, pieces=2.5), tmp_path / "model"
    BaseGguf(old, folder, old.hello()).fetch()
    BaseGguf(new, folder, new.hello()).fetch(lambda _: not new.limits.traffic.down)
    with pytest.raises(TryAgain, match="another GGUF file"):
        BaseGguf(old, folder, new.hello()).fetch()
    assert (folder / "base.gguf").read_bytes() == old.data
    BaseGguf(new, folder, new.hello()).fetch()
    assert (folder / "base.gguf").read_bytes() == new.data and len(list(folder.glob("base*"))) == 2
    remove_parts(folder)
    assert not list(folder.glob("base*"))


def test_a_damaged_draft_is_never_put_in_use_and_a_damaged_file_is_fetched_again(tmp_path):
    offer = Offer(tmp_path, pieces=2.5)
    (gguf := BaseGguf(offer, tmp_path / "model", offer.hello())).fetch(lambda _: not offer.limits.traffic.down)
    next(tmp_path.glob("model/*.draft")).write_bytes(bytes(PIECE_BYTES))
    with pytest.raises(TryAgain, match="did not arrive"):
        gguf.fetch()
    assert not gguf.link.exists()
    gguf.fetch()
    gguf.link.write_bytes(b"damaged")
    gguf.drop_if_damaged()
    gguf.fetch()
    assert gguf.link.read_bytes() == offer.data


def test_a_coordinator_refuses_a_file_of_another_model_or_a_part_of_one(tmp_path):
    export_base(BASE, own := tmp_path / "own.gguf")
    assert read_gguf(own, BASE).sha256 == hashlib.sha256(own.read_bytes()).digest()
    with pytest.raises(UserError, match="not made from this deployment's base model"):
        read_gguf(own, model_with_a_tokenizer(tmp_path / "other"))
    os.truncate(own, own.stat().st_size - 1000)
    for path in (own, tmp_path / "absent.gguf", SMALL_MODEL / "config.json"):
        with pytest.raises(UserError, match="not a whole GGUF file"):
            read_gguf(path, BASE)

"""Malformed messages for every call, from devices that hold what the call needs: a token, a slot or a receipt.

What is sound is stated here afresh, from the protocol's page and not from the servers' code.
"""

import asyncio
import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization

from fleettune.ledger import records
from fleettune.model.adapter import unpack
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.codec import BadTensor, Codec, decode
from fleettune.wire import calls, fingerprint
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import Call
from fleettune.wire.enrollment import digest
from fleettune.wire.identity import new_key
from tests.security.spoiling import spoiled
from tests.support.light import CONFIG, REFUSED, TOO_LARGE, Leg, Light, check_in
from tests.support.rig import Rig

LANES = 4
FOR_EACH_SLOT = 250
FOR_EACH_RECEIPT = 25
"""Only the first is looked into, since the first answer to a leg is final."""
LIES = ("not_finite", "impossible_gradient")
LONGEST_HEAD_ROW = max(np.linalg.norm(tile, axis=1).max() for _, tile in BaseModel(SMALL_MODEL).head.tiles())


class Fuzzer:
    def __init__(self, rig: Rig, seed: int) -> None:
        self.outcomes: defaultdict[str, Counter[str]] = defaultdict(Counter)
        """For each call: the reasons for its refusals, and any status that was not one. Too large is malformed."""
        self._rig = rig
        self._dice = random.Random(seed)
        self._numbers = itertools.count()

    async def run(self, each: int) -> None:
        """That many messages, a multiple of `FOR_EACH_SLOT`, for each call."""
        await asyncio.gather(self._coordinator(each), self._enrollment(each), self._split(each), self._aggregator(each))

    async def _enrolled(self) -> Light:
        await self._rig.ledger.propose(records.Enroll([name := f"fuzzer-{next(self._numbers)}"]))
        return self._rig.light(name)

    async def _send(self, device: Light, address: str, call: Call, good, is_sound: Callable, count: int) -> None:
        for message in itertools.islice(spoiled(good, is_sound, self._dice), count):
            await self._send_one(device, address, call, message)
        device.hang_up()

    async def _send_one(self, device: Light, address: str, call: Call, message: bytes) -> str:
        status, details, _ = await device.send(address, call, message)
        outcome = details.partition(":")[0] if status == REFUSED else f"status {status}: {details}"
        self.outcomes[call.name]["malformed" if status == TOO_LARGE else outcome] += 1
        return outcome

    async def _coordinator(self, each: int) -> None:
        device = await self._enrolled()
        sizes = (await device.insist([device.coordinator], calls.CATALOGUE, pb.CatalogueRequest())).sizes
        attacks = (
            (calls.HELLO, pb.HelloRequest(), lambda _: True),
            (calls.CATALOGUE, pb.CatalogueRequest(), lambda _: True),
            (
                calls.FETCH,
                pb.FetchRequest(part=1, offset=1),
                lambda r: r.part < len(sizes) and r.offset < sizes[r.part],
            ),
            (calls.CHECK_IN, check_in(), _is_check_in),
        )
        await asyncio.gather(*[self._send(await self._enrolled(), device.coordinator, *one, each) for one in attacks])

    async def _enrollment(self, each: int) -> None:
        secret, server = self._dice.randbytes(16), self._rig.deployment.servers["coordinator-1"]
        await self._rig.ledger.propose(records.Invite(digest(secret), "depot", True, 1, 86_400))
        stranger = Light(replace(self._rig.authority.issue("device", "stranger"), key_pem=b""), server.address)
        key = new_key().public_key()
        der = key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
        join_address, good = f"{server.host}:{server.join_port}", pb.JoinRequest(secret=secret, public_key=der)
        await self._send(
            stranger, join_address, calls.JOIN, good, lambda r: r.secret == secret and _is_key(r.public_key), each
        )
        assert (await stranger.insist([join_address], calls.JOIN, good)).name.startswith("depot-")

    async def _split(self, each: int) -> None:
        for _ in range(each // FOR_EACH_SLOT):
            await self._slot()

    async def _slot(self) -> None:
        """A step or a close is attacked just when it is due, and the leg must come through unharmed."""
        leg = await self._attack_step(await self._opened(), calls.FORWARD)
        await leg.predict()
        leg = await self._attack_step(leg, calls.BACKWARD)
        await leg.step()
        device, address, closing = leg.device, leg.ticket.server_address, pb.CloseRequest(stamp=leg.stamp)
        await self._send(device, address, calls.CLOSE, closing, lambda r: _is_due(r, leg.stamp), FOR_EACH_SLOT)
        reply = await leg.ask(calls.CLOSE, closing)
        assert pb.Receipt.FromString(reply.receipt.body).examples == leg.examples
        await leg.hand_in(leg.update(reply.receipt))

        def is_opening(request: pb.OpenRequest) -> bool:
            return _is_same_seal(request.ticket, leg.opening.ticket)

        # Last, or the ticket might expire meanwhile. Its seal is checked before anything else.
        await self._send(device, address, calls.OPEN, leg.opening, is_opening, FOR_EACH_SLOT)

    async def _opened(self) -> Leg:
        leg = await (await self._enrolled()).get_ticket(check_in(cluster="c1"))
        assert leg.ticket.cluster == "c1"
        leg.examples = 2
        await leg.ask(calls.OPEN, leg.opening)
        return leg

    async def _attack_step(self, leg: Leg, call: Call) -> Leg:
        """A tensor that cannot be true must end its leg. The attack then goes on from a new one, which is returned."""
        due, is_sound = (Leg.forward, _is_forward) if call == calls.FORWARD else (Leg.backward, _is_backward)
        messages = spoiled(due(leg), partial(is_sound, leg), self._dice)
        for _ in range(FOR_EACH_SLOT):
            if await self._send_one(leg.device, leg.ticket.server_address, call, next(messages)) in LIES:
                response = await leg.device.send(leg.ticket.server_address, call, due(leg).SerializeToString())
                assert response.details.startswith("no_slot"), response
                leg.device.hang_up()
                leg = await self._opened()
                if call == calls.BACKWARD:
                    await leg.predict()
                messages = spoiled(due(leg), partial(is_sound, leg), self._dice)
        return leg

    async def _aggregator(self, each: int) -> None:
        for _ in range(each // FOR_EACH_RECEIPT):
            device = await self._enrolled()
            await self._receipt(device, await self._rig.trained_leg(device.name, "c2"))
            device.hang_up()

    async def _receipt(self, device: Light, good: pb.HandInRequest) -> None:
        def is_sound(request: pb.HandInRequest) -> bool:
            return _is_same_seal(request.receipt, good.receipt) and _decodes(
                unpack, request.factors, CONFIG, range(1), 8, Codec.INT8
            )

        await self._send(device, self._rig.address("aggregator-1"), calls.HAND_IN, good, is_sound, FOR_EACH_RECEIPT)


def _is_due(request, due: pb.Stamp) -> bool:
    return all(getattr(request.stamp, field.name) == getattr(due, field.name) for field in due.DESCRIPTOR.fields)


def _is_forward(leg: Leg, request: pb.ForwardRequest) -> bool:
    lengths, answers = request.lengths, request.answers
    return (
        _is_due(request, leg.stamp)
        and 0 < len(lengths) == len(answers) <= leg.ticket.batch
        and all(0 < answer <= length < 192 for answer, length in zip(answers, lengths, strict=True))
        and _decodes(decode, request.hidden, (sum(lengths), CONFIG.width), Codec(leg.ticket.codec))
    )


def _is_backward(leg: Leg, request: pb.BackwardRequest) -> bool:
    """A true row is at most twice the head's longest, over the number of rows. Up to thrice may pass for rounding."""
    rows = leg.examples * leg.answer
    tensor = request.gradient, (rows, CONFIG.width), Codec(leg.ticket.codec)
    return (
        _is_due(request, leg.predicted)
        and _decodes(decode, *tensor)
        and rows * np.linalg.norm(decode(*tensor).astype(float), axis=1).max() < 3 * LONGEST_HEAD_ROW
    )


def _is_check_in(request: pb.CheckInRequest) -> bool:
    backlog = request.backlog
    if not (request.round and 0 < len(request.kind) <= 32 and len(request.avoid) <= 64 >= len(request.pause)):
        return False
    if request.replays and (request.rehearses or not request.taught.examples or backlog.total == backlog.position):
        return False
    if backlog.total == backlog.position:
        return len(request.fingerprint) in (0, fingerprint.SIZE)
    return (
        len(request.fingerprint) in (fingerprint.SIZE, 0 if request.pause or request.replays else fingerprint.SIZE)
        and 0 < backlog.total - backlog.position <= 10**7
        and 1 <= backlog.mean_answer <= backlog.mean_positions < max(192, backlog.longest)
    )


def _is_same_seal(one: pb.Sealed, other: pb.Sealed) -> bool:
    return (one.body, one.signature) == (other.body, other.signature)


def _is_key(der: bytes) -> bool:
    try:
        return serialization.load_der_public_key(der).curve.name == "secp256r1"
    except (ValueError, UnsupportedAlgorithm, AttributeError):
        return False


def _decodes(decoder: Callable, *arguments) -> bool:
    try:
        decoder(*arguments)
    except BadTensor:
        return False
    return True


async def _memory_at_rest_mb(rig: Rig) -> dict[str, float]:
    """The least of several readings. An owner that is still loading or publishing has 30 MB more for that moment."""
    state, readings = rig.ledger.state, []
    await rig.until(lambda: not any(map(state.is_unfinished, state.clusters.values())))
    for _ in range(10):
        readings.append(rig.memory_mb())
        await asyncio.sleep(0.2)
    return {name: min(reading[name] for reading in readings) for name in rig.servers}


async def fuzz(rig: Rig, each: int, seed: int = 0) -> dict:
    """Memory is read after each tenth of the messages."""
    await rig.open_round(["absent"])
    await rig.create_cluster(count=2)  # real legs are in the first, and made-up ones in the second
    fuzzer, readings = Fuzzer(rig, seed), []
    for _ in range(10):
        await asyncio.gather(*(fuzzer.run(each // 10 // LANES) for _ in range(LANES)))
        readings.append(await _memory_at_rest_mb(rig))
    memory = {name: [reading[name] for reading in readings] for name in rig.servers if "store" not in name}
    return {"outcomes": fuzzer.outcomes, "memory_mb": memory, "trouble": rig.trouble()}

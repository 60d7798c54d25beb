"""`python tap.py device ...` is `fleettune device ...`, with every call that it makes written down outside its disk.

It also plays the network (a delay, lost replies), dies now and then around a hand-in, and tries the servers with
repeated, stale, poisoned and forged requests. The environment's TAP, a JSON object, says who it is and how often.
It runs on an earlier release's Python too, so it imports nothing of the tests.
"""

import base64
import hashlib
import json
import os
import random
import sqlite3
import sys
import threading
import time
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from fleettune.cli import main
from fleettune.device.disk import Disk
from fleettune.device.training import fingerprint
from fleettune.model.halves import DeviceHalf
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Refused, TryAgain

DIED = 77
real_call, real_forward = GrpcLink.call, DeviceHalf.forward
real_record, real_fingerprint = Disk.record, fingerprint.fingerprint


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:12]


def example_id(tokens) -> str:
    """That of the example as it was written. If its secret has not been replaced, that is recorded."""
    tokens, canary, secret = list(tokens), settings["canary_ids"], settings["secret_ids"]
    for end in range(len(canary), len(tokens)) if secret else ():
        if tokens[end - len(canary) : end] == canary:
            if tokens[end : end + len(secret)] == secret:
                recorder.write(secret=True)
            tokens[end : end + len(secret)] = secret
    return digest(np.array(tokens, "<i4").tobytes())


def examples_of(batch) -> list[str]:
    """Read back out of the very batch whose activations are sent."""
    layout, inputs, labels, before, ids = batch.layout, batch.inputs_T.tolist(), batch.labels_A.tolist(), [], []
    for length, answer, shared in zip(layout.lengths, layout.answers, layout.shared_lengths, strict=True):
        before, inputs = before[:shared] + inputs[: length - shared], inputs[length - shared :]
        ids.append(example_id(before[: length - answer + 1] + labels[:answer]))
        labels = labels[answer:]
    return ids


def held_back_in(state: Path, with_the_leg: bool = False) -> list[str]:
    """Release 0.1.0 keeps them in a file. Later ones choose them with each leg, and keep them if that is saved."""
    examples, query = (
        [],
        f"SELECT tokens FROM held_back WHERE (position >= (SELECT position FROM device)) = {with_the_leg}",
    )
    with suppress(FileNotFoundError):
        nights = json.loads((state / "held-back.json").read_bytes() or "[]")
        examples += [each for night in nights for each in night["examples"]]
    with suppress(sqlite3.Error), closing(sqlite3.connect(f"file:{state}/examples.db?mode=ro", uri=True)) as database:
        examples += [json.loads(tokens) for [tokens] in database.execute(query)]
    return [example_id(each[0]) for each in examples]


def plain(message) -> dict:
    """Every field that is set. Signed bodies are opened, and other bytes are hashed."""
    return {
        field.name: plain_value(value, field.name, message.DESCRIPTOR.name) for field, value in message.ListFields()
    }


def plain_value(value, field: str, message: str):
    if isinstance(value, pb.Sealed):
        ticket = pb.Ticket if message in ("CheckInReply", "OpenRequest") else pb.EvaluationTicket
        return plain((pb.Receipt if field == "receipt" else ticket).FromString(value.body))
    if isinstance(value, pb.Stamp):
        return [value.leg, value.version, value.step, value.replica, value.replica_step]
    if field == "fingerprint" and not any(value):
        return "blank"
    if isinstance(value, bytes):
        return value.hex() if field.endswith("sha256") else digest(value)
    if isinstance(value, str | int | float):
        return value
    if hasattr(value, "ListFields"):
        return plain(value)
    if hasattr(value, "items"):
        return {key: plain_value(each, field, message) for key, each in value.items()}
    return [plain_value(each, field, message) for each in value]


def copy_of(request):
    return type(request).FromString(request.SerializeToString())


def with_earlier(field: str, request):
    """A copy whose stamp has that field lowered by one."""
    copy = copy_of(request)
    setattr(copy.stamp, field, max(0, getattr(copy.stamp, field) - 1))
    return copy


class Recorder:
    """Writes `records/NAME.jsonl`, and a copy of the device's own history that outlives its disk."""

    def __init__(self, settings: dict) -> None:
        run, flags = Path(settings["run"]), os.O_WRONLY | os.O_APPEND | os.O_CREAT
        self._calls = os.open(run / "records" / f"{settings['name']}.jsonl", flags)
        self._history = os.open(run / "histories" / f"{settings['name']}.jsonl", flags)
        canary, ids = settings["canary"], settings["canary_ids"]
        self._needles = [canary.encode(), canary.encode("utf-16-le"), canary.encode().hex().encode()]
        self._needles += [base64.b64encode(canary.encode())[:8]]
        self._needles += [np.array(ids, kind).tobytes() for kind in ("<u2", "<i4", "<i8", "<f4")]
        self._needles += [pb.PredictRequest(lengths=ids).SerializeToString()[2:]]  # as varints
        self._whose = {"pid": os.getpid()} | ({"is_twin": True} if settings["is_twin"] else {})
        self.examples: list[str] = []
        """Those of the latest batch."""

    def write(self, **line) -> None:
        os.write(self._calls, json.dumps({"t": time.time(), **self._whose, **line}).encode() + b"\n")

    def forward(self, half, batch, *rest, **named):
        self.examples = examples_of(batch)
        return real_forward(half, batch, *rest, **named)

    def record(self, disk, night, event, **fields) -> None:
        line = {"t": time.time(), "night": night, "event": event, **self._whose, **fields}
        os.write(self._history, json.dumps(line).encode() + b"\n")
        real_record(disk, night, event, **fields)

    def fingerprint(self, sketcher, examples) -> bytes:
        made = real_fingerprint(sketcher, examples)
        self.write(fingerprint=digest(made), of=[example_id(each[0]) for each in examples])
        return made

    def call(self, link, address, call, request, timeout_s: float, probe: str = ""):
        line = {"call": call.name, "to": address, "t0": time.time(), "sent": plain(request)}
        line |= {"probe": probe} if probe else {}
        line |= {"examples": self.examples} if call in (calls.FORWARD, calls.PREDICT) else {}
        data = request.SerializeToString()
        line |= {"leak": True} if any(needle in data for needle in self._needles) else {}
        if call is calls.HAND_IN and not probe:
            self.write(sending=line["sent"]["receipt"]["leg"])
        try:
            reply = real_call(link, address, call, request, timeout_s)
        except Refused as refusal:
            self.write(**line, refused=str(refusal.reason), why=refusal.why)
            raise
        except TryAgain as error:
            self.write(**line, no_answer=str(error)[-80:])
            raise
        self.write(**line, got=plain(reply), bytes=len(data) + reply.ByteSize())
        return reply


class Thief:
    """Repeats the device's calls with a key that it has had before: each kind every few seconds, in a thread."""

    def __init__(self, stolen: Path, own: Path, recorder: Recorder) -> None:
        self._stolen, self._own, self._recorder, self._due = stolen, own, recorder, {}

    def overhear(self, address, call, request) -> None:
        """A ticket is a secret, which a thief of keys does not have."""
        needs_no_ticket = call not in (calls.JOIN, calls.OPEN, calls.EVALUATE, calls.PREDICT)
        if needs_no_ticket and self._stolen.exists() and self._due.get(call, 0) < time.monotonic():
            self._due[call] = time.monotonic() + 3
            threading.Thread(target=self._repeat, args=(address, call, copy_of(request)), daemon=True).start()

    def _repeat(self, address, call, request) -> None:
        stolen, line = Credentials.load(self._stolen), {"theft": call.name, "to": address}
        link = GrpcLink(
            replace(Credentials.load(self._own), key_pem=stolen.key_pem, certificate_pem=stolen.certificate_pem)
        )
        try:
            self._recorder.write(**line, got=plain(real_call(link, address, call, request, 15.0)))
        except (Refused, TryAgain) as error:
            self._recorder.write(**line, why=str(error)[-80:])
        link.hang_up()


class Tap:
    """Stands in for `GrpcLink.call`, with its troubles before and after the real one."""

    def __init__(self, settings: dict, recorder: Recorder) -> None:
        self._settings, self._recorder, self._dice = settings, recorder, random.Random(settings["seed"])
        self._name, self._moments = settings["name"], Path(settings["run"], "moments")
        self._state, self._is_troubled = Path(settings["state"]), bool(settings["chances"])
        self._thief = Thief(Path(settings["run"], "stolen", self._name), self._state / "keys", recorder)
        self._round, self._aggregators, self._held, self._forwards, self._answered = 0, [], [], [], []

    def call(self, link, address, call, request, timeout_s):
        def probe(kind: str, request, address=address) -> None:
            with suppress(Refused, TryAgain):
                self._recorder.call(link, address, call, request, 30.0, kind)

        if call.role == "split":
            time.sleep(self._settings["delay_s"] * self._dice.uniform(0.5, 1.5))
        if call is calls.CHECK_IN and (held := held_back_in(self._state)) != self._held:
            self._recorder.write(held=held)
            self._held = held
        if call is calls.HAND_IN:
            self._recorder.write(
                held=held_back_in(self._state, with_the_leg=True), leg=plain(request)["receipt"]["leg"]
            )
        self._trouble_before(call, request, probe)
        if call is calls.ADAPTER and request.offset:
            self._tell("fetching")
        reply = self._recorder.call(link, address, call, request, timeout_s)
        self._follow(call, reply)
        self._thief.overhear(address, call, request)
        self._trouble_after(address, call, request, probe)
        return reply

    def _chance(self, name: str) -> bool:
        return self._dice.random() < self._settings["chances"].get(name, 0)

    def _tell(self, moment: str) -> None:
        """Tells the rig of a moment at which a fault would hurt."""
        (self._moments / f"{moment}-{self._round}").touch()

    def _follow(self, call, reply) -> None:
        if call is calls.HELLO:
            self._round, self._aggregators = reply.round, list(reply.aggregators)
        elif call is calls.JOIN:
            (self._moments / f"joined-{self._name}").touch()
        elif call is calls.MEASURE and reply.HasField("ticket"):
            self._tell("measuring")
        elif call is calls.CHECK_IN and reply.HasField("ticket"):
            self._tell("assigned")
        elif call is calls.CHECK_IN and reply.HasField("finished"):
            self._tell(f"finished-{self._name}")

    def _trouble_before(self, call, request, probe) -> None:
        if call is calls.FORWARD and self._chance("probes"):
            old = [each for each in self._forwards if each.stamp != request.stamp]
            probe(
                "stale", self._dice.choice([*old[:1], with_earlier("version", request), with_earlier("leg", request)])
            )
        if call is calls.BACKWARD and self._chance("probes"):
            probe("stale", with_earlier(self._dice.choice(["replica_step", "replica", "version"]), request))
        if call is calls.BACKWARD and self._chance("poisons"):
            probe("poison", pb.BackwardRequest(stamp=request.stamp, gradient=b"\xff" * len(request.gradient)))
        if call is calls.HAND_IN and self._is_troubled:
            probe("forged", pb.HandInRequest(receipt=self._forged(request.receipt), factors=request.factors))
        if call is calls.HAND_IN and self._chance("deaths"):
            os._exit(DIED)

    def _trouble_after(self, address, call, request, probe) -> None:
        if call is calls.FORWARD:
            self._forwards = [*self._forwards[-2:], request]
        if call is calls.HAND_IN:
            if self._chance("deaths"):
                os._exit(DIED)
            self._answered = [*self._answered[-19:], request]
            again = copy_of(self._dice.choice([request, self._dice.choice(self._answered)]))
            again.factors = self._dice.choice([again.factors, again.factors[::-1], b""])
            if self._is_troubled and self._dice.random() < 0.5:
                probe("again", again, self._dice.choice([address, *self._aggregators]))
        if call in (calls.FORWARD, calls.BACKWARD, calls.CLOSE) and self._chance("probes"):
            probe("repeat", request)
        if call is not calls.JOIN and self._chance("lost_replies"):
            self._recorder.write(lost=call.name)
            raise TryAgain("the reply was lost")

    def _forged(self, sealed):
        """A receipt that claims more work, or the one that another device left in the common folder."""
        receipt, common = pb.Receipt.FromString(sealed.body), self._moments / "receipts"
        receipt.examples += 1
        common.mkdir(exist_ok=True)
        (draft := common / f".{self._name}").write_bytes(sealed.SerializeToString())
        draft.rename(common / self._name)
        others = [pb.Sealed.FromString(path.read_bytes()) for path in common.glob("d*") if path.name != self._name]
        return self._dice.choice([pb.Sealed(body=receipt.SerializeToString(), signature=sealed.signature), *others[:1]])


if __name__ == "__main__":
    recorder = Recorder(settings := json.loads(os.environ["TAP"]))
    tap = Tap(settings, recorder)
    GrpcLink.call = lambda *arguments, **named: tap.call(*arguments, **named)
    DeviceHalf.forward = lambda *arguments, **named: recorder.forward(*arguments, **named)
    Disk.record = lambda *arguments, **named: recorder.record(*arguments, **named)
    fingerprint.fingerprint = recorder.fingerprint
    recorder.write(started=sys.argv[1])
    main(prog_name="fleettune")

"""The whole gate without processes: the real rules, coordinator's services and devices' folders, with made-up losses.

Work is a task and its answers, such as "damage:right". A version knows, for each task, the answers that most of its
last night's trainers gave. It is confidently wrong about any others, and about other tasks no better than the base.
"""

import asyncio
import hashlib
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from functools import cache
from pathlib import Path
from tempfile import mkdtemp
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
from msgspec.structs import replace

from fleettune.aggregator.sweep import garbage
from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.adapter_downloads import AdapterDownloads
from fleettune.coordinator.releases.holdings import HoldingsService
from fleettune.coordinator.releases.measurements import MeasurementService
from fleettune.coordinator.releases.verdict import Verdict
from fleettune.device.adapter import Adapters, Released
from fleettune.device.adapter_folder import AdapterFolder, Facts
from fleettune.device.adopting import Adopting
from fleettune.device.comparing import Comparer
from fleettune.device.disk import Disk
from fleettune.device.limits import Limits
from fleettune.device.training.measuring import Measurer
from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ledger.review import Review
from fleettune.model.adapter import VERSION_CODEC, Factors, initial_adapter, pack
from fleettune.model.base import SMALL_MODEL
from fleettune.model.config import ModelConfig
from fleettune.ops.operator.versions import to_release
from fleettune.ops.status.adoption import adoptions, warnings
from fleettune.ops.transcript import lines
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.seal import Seal
from tests.support.scripted import Script

CONFIG = ModelConfig.load(SMALL_MODEL)
BASE = SimpleNamespace(config=CONFIG)
GOOD, BAD, UNTRAINED = 0.1, 2.0, 6.0
RIGHT, WRONG, OTHER = "damage:right", "damage:wrong", "chat:right"
RANK, TOKEN_LIMIT = 1, 64


@cache
def packed(mark: int) -> bytes:
    marked = {key: Factors(a_RI, b_RO + mark) for key, (a_RI, b_RO) in initial_adapter(CONFIG, RANK).items()}
    return pack(marked, VERSION_CODEC)


class HeldBack:
    may_have_secrets = is_withdrawn = False

    def __init__(self) -> None:
        self.nights: list[SimpleNamespace] = []

    def within(self, token_limit: int, chosen: Collection[tuple[int, str]]) -> list:
        return [(e.number, example) for e in self.nights if (e.number, e.cluster) in chosen for example in e.examples]

    def drop(self, worthless: Collection[tuple[int, str]]) -> None:
        self.nights = [each for each in self.nights if (each.number, each.cluster) not in worthless]


class Device:
    """It is its own `Servers` and `Link`, with the fleet's services at the other end."""

    def __init__(self, fleet: "Fleet", name: str, folder: Path) -> None:
        self.fleet, self.name, self.folder = fleet, name, AdapterFolder(folder)
        self.disk, self.limits = Disk(folder), Limits()
        self.disk.held_back, self.disk.record = HeldBack(), self._record
        self.adopting = Adopting(self, self, self.disk, folder, self.limits, measures=True, fetches=True)
        self.rest = self.back_off = Mock()
        self.passes = 0

    def _record(self, night: int, event: str, **fields) -> None:
        if event == "handed":
            fleet, name, number = self.fleet, self.name, fields["version"]
            assert number >= max(fleet.trained_on[name], fleet.had_on_lost_disks[name]), "promise 2"
            fleet.had[name] = max(fleet.had[name], number)
            self.fleet.note(self.name, event, **fields)

    def hello(self) -> pb.HelloReply:
        state = self.fleet.state
        hello = pb.HelloReply(round=state.round.number, open=state.round.open, era=state.era, token_limit=TOKEN_LIMIT)
        return self.fleet.downloads.announce(hello, self.name, CONFIG, 1e9)

    def measure(self, request: pb.MeasureRequest) -> pb.MeasureReply:
        return self.fleet.run(self.fleet.measurements.measure(self.name, request))

    def adapter(self, request: pb.AdapterRequest) -> pb.AdapterReply:
        reply = self.fleet.run(self.fleet.downloads.fetch(self.name, request))
        reply.round = self.fleet.state.round.number
        return reply

    def compare(self, request: pb.CompareRequest) -> pb.CompareReply:
        return self.fleet.run(self.fleet.holdings.compare(self.name, request))

    def say_holdings(self, request: pb.HoldingsRequest) -> bool:
        return self.fleet.run(self.fleet.holdings.report(self.name, request)) is not None

    def hang_up(self, role: str | None = None) -> None:
        """It stands in for its own link, which has no connection."""

    def losses_under(self, base, sealed: pb.Sealed, examples: list, max_positions: int, counts: list, known) -> list:
        versions = pb.EvaluationTicket.FromString(sealed.body).versions
        assert {each.weights for each in versions} <= {"", *self.fleet.blobs}, "the sweep has deleted it"
        self.passes += sum(counts)
        return [
            [self.fleet.loss(version.weights[-64:], self.fleet.works[ids[0]]) for ids, _ in examples[:count]]
            for version, count in zip(versions, counts, strict=True)
        ]

    def vote(self) -> None:
        self.adopting.measure(self.fleet.state.round.number, BASE, TOKEN_LIMIT)

    def wake(self) -> None:
        self.adopting.hear(hello := self.hello())
        self.adopting.fetch_if_due(hello, BASE)

    def fetch(self, task: str = "") -> Released:
        """As its application would."""
        measurer = Measurer(self, BASE, self.disk, self.folder, Limits(), TOKEN_LIMIT)
        adapters = Adapters(self, CONFIG, self.folder, Limits(), Comparer(self, measurer, self.folder))
        return adapters.fetch(task, lambda offer: self.disk.record_fetch(0, offer), self.disk.notes.highest_version)

    def has(self, cluster: str = "") -> str:
        """The hash of that cluster's adapter, or of the one in use."""
        facts = Facts.read(self.folder.link_of(cluster) if cluster else self.folder.in_use)
        return facts.sha256 if facts else ""

    def knows(self, work: str, cluster: str = "") -> bool:
        return self.fleet.loss(self.has(cluster), work) <= GOOD


class Fleet(Script):
    record_s = 60
    """What each record of a coordinator's takes, so that no device meets a rate limit."""

    def __init__(self, folder: Path, runner: asyncio.Runner, devices: int = 3, approval: bool = False) -> None:
        self.folder, self.run, self.needs_approval = folder, runner.run, approval
        self.blobs: dict[str, bytes] = {}
        self.knowledge: dict[str, dict[str, str]] = defaultdict(dict)
        self.extra_loss: dict[str, float] = defaultdict(float)
        self.works: list[str] = []
        self.parents: dict[str, str] = {}
        self.had, self.trained_on, self.had_on_lost_disks = (Counter[str]() for _ in range(3))
        """Each name's highest numbers, kept outside its disk and the ledger."""
        self.devices: dict[str, Device] = {}
        super().__init__({})
        ledger = SimpleNamespace(state=self.state, now=lambda: self.now, propose=self._propose)
        self.view = Mock(ledger=ledger, revocations=0)
        self.set_split_servers(True)
        context = Mock(seal=Seal(bytes(32)), recipe=Mock(version_rank=RANK))
        self.downloads = AdapterDownloads(Mock(blobs=Mock(get=self._read)), ledger, self._enrolled)
        self.measurements = MeasurementService(context, self.view, self._enrolled)
        self.holdings = HoldingsService(context, self.view, self._enrolled)
        for _ in range(devices):
            self.enroll()

    async def _propose(self, record: r.AnyRecord) -> None:
        self.now += self.record_s
        self.propose(record)

    async def _read(self, key: str) -> bytes:
        return self.blobs[key]

    async def _enrolled(self, name: str):
        return self.state.devices[name]

    def set_split_servers(self, are_up: bool) -> None:
        self.view.servers = [SimpleNamespace(name="split0", address="nowhere")] * are_up

    def propose(self, record: r.AnyRecord) -> list:
        if isinstance(record, r.Publish):
            blob = packed(len(self.knowledge) + 1)
            sha256, cluster = hashlib.sha256(blob).hexdigest(), self.state.clusters[record.cluster]
            self.knowledge[sha256] = {**self.knowledge[cluster.head.sha256]}
            self.blobs[key := f"version-{record.cluster}.{record.parent + 1}.{sha256}"] = blob
            self.tonights.add(sha256)
            self.parents[sha256] = cluster.head.sha256
            self._merged[key] = self._merged[record.weights]
            record = replace(record, weights=key, rank=RANK)
        written = super().propose(record)
        for key in garbage(self.state, self.blobs):
            del self.blobs[key]
        return written

    def enroll(self) -> Device:
        self.kinds[name := f"d{len(self.kinds)}"] = "box" if self.kinds else "scanner"
        self.propose(r.Enroll([name]))
        return self.wipe(name)

    def wipe(self, name: str) -> Device:
        self.had_on_lost_disks[name] = self.had[name]
        self.propose(r.Invite(token := f"token {self.state.number}", name, False, 1, 1e9))
        self.propose(r.Join(token, name, token))
        self.devices[name] = Device(self, name, Path(mkdtemp(dir=self.folder)))
        return self.devices[name]

    def __getitem__(self, name: str) -> Device:
        return self.devices[name]

    @property
    def c1(self):
        return self.state.clusters["c1"]

    def loss(self, sha256: str, work: str) -> float:
        task, answers = work.split(":")
        known = self.knowledge[sha256].get(task)
        return (UNTRAINED if known is None else GOOD if known == answers else BAD) + self.extra_loss[sha256]

    def train_on(self, name: str, work: str, cluster: str = "c1", held: int = 4, left: int = 0) -> None:
        device, night = self.devices[name], self.state.round.number
        while cluster not in self.state.clusters:
            self.found("c1" if self.state.clusters else None)
        self.report_backlog(name, 8 + left, cluster, measures=bool(held or device.disk.held_back.nights))
        leg = self.leg(name, cluster, 8)
        assert leg.version.number >= self.had[name], "promise 2"
        self.had[name] = self.trained_on[name] = device.disk.notes.highest_version = leg.version.number
        device.adopting.subscription.follow(cluster, night)
        examples = [(np.array([len(self.works) + each, 0]), 1) for each in range(held)]
        self.works += [work] * held
        device.disk.held_back.nights += [SimpleNamespace(number=night, cluster=cluster, examples=examples)] * bool(held)
        self.taught[cluster].append(work)

    def note(self, device: str, event: str, **fields) -> None:
        """A device that trains again in a round has read those examples with its first."""
        night = self.state.round.number
        read = [each for each in self.histories[device] if (each["night"], each["event"]) == (night, event)]
        if event == "read" and read:
            read[0]["usable"] += fields["usable"]
        else:
            super().note(device, event, **fields)

    def open(self, window_s: float = 1e9) -> None:
        super().open(window_s)
        self.tonights: set[str] = set()
        self.taught: dict[str, list[str]] = defaultdict(list)

    def close(self) -> None:
        for cluster in self.state.clusters:
            works = self.taught[cluster]
            self.publish(cluster)
            if (head := self.state.clusters[cluster].head.sha256) in self.tonights:
                self.knowledge[head] |= dict(work.split(":") for work, _ in Counter(works).most_common()[::-1])
        super().close()

    def work(self, work: str, but: Mapping[str, str | None] = {}, cluster: str = "c1", **more) -> None:
        """A round to its close. In `but`, a device has other work, "work@cluster", "" if idle, or None if off."""
        self.open()
        for name, device in self.devices.items():
            own, _, where = (but.get(name, work) or "").partition("@")
            if own:
                self.train_on(name, own, where or cluster, **more)
            elif but.get(name, work) is not None:
                self.report_backlog(name, 0, measures=bool(device.disk.held_back.nights))
        self.close()

    def review(self, cluster: str = "c1", by_set: Verdict | None = None, **more) -> Review:
        review = judging.review(self.state, cluster, by_set, needs_approval=self.needs_approval, **more)
        assert isinstance(self.propose(r.Reviewed(review))[0], lines.Review)
        return self.state.clusters[cluster].reviews[-1]

    def judge(self, off: Collection[str] = (), by_set: Verdict | None = None) -> str:
        """Votes, verdicts and the morning. Returns the outcomes."""
        on = [device for name, device in self.devices.items() if name not in off]
        for device in on:
            device.vote()
        measured = [name for name, each in self.state.clusters.items() if each.measuring]
        outcomes = [self.review(name, by_set).outcome for name in measured]
        self.morning(off)
        return " ".join(outcomes)

    def morning(self, off: Collection[str] = ()) -> None:
        for name in self.devices.keys() - {*off}:
            self.devices[name].wake()

    def night(
        self, work: str = RIGHT, but: Mapping[str, str | None] = {}, by_set: Verdict | None = None, **more
    ) -> str:
        self.work(work, but, **more)
        return self.judge([name for name, own in but.items() if own is None], by_set)

    def release(self, cluster: str = "c1", share: float = 1.0, number: int | None = None) -> str:
        """As the command does. Returns why it is refused, if it is."""
        version = to_release(self.state, cluster, number, self.needs_approval).version
        [line, *_] = self.propose(r.Release(cluster, version.number, share))
        return line.why if isinstance(line, lines.Rejected) else ""

    def warnings(self, cluster: str = "c1") -> str:
        return " ".join(sentence for each in adoptions(self.state, cluster) for sentence in warnings(each, cluster))

    def who_knows(self, work: str) -> list[str]:
        return [name for name, device in self.devices.items() if device.knows(work)]

    def breaches(self) -> list:
        run = self.write(self.folder / "run", nights=self.state.round.number)
        return [breach for verdict in audit_run(run) for breach in verdict.breaches]

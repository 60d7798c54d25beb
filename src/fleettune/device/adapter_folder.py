"""The released adapters in a state folder. Another process may be using it too.

`adapters/<cluster>` links to each cluster's latest, and `adapter` to that of the cluster which the device is in. A link
changes in one step, so a reader never sees half of an adapter. Nothing that a device did not put there is deleted.
"""

import errno
import fcntl
import json
import logging
import re
import shutil
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import NamedTuple

from fleettune.device.download import sha256_of
from fleettune.device.servers import Servers
from fleettune.device.state_folder import give_to_the_device, require_room
from fleettune.errors import UserError
from fleettune.model.config import ModelConfig
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file, sync_folder_of

log = logging.getLogger(__name__)

FACTS_FILE, SETTINGS_FILE, WEIGHTS_FILE = "release.json", "adapter_config.json", "adapter_model.safetensors"
GGUF_FILE, _GGUF_HASH_FILE = "adapter.gguf", "adapter.gguf.sha256"
CLUSTER_NAME = re.compile("c[0-9]{1,9}")
MOST_HOLDINGS = 32
"""So many fit in one request to a coordinator."""
_FILES = {FACTS_FILE, SETTINGS_FILE, WEIGHTS_FILE}
_DOWNLOAD = re.compile(rf"{CLUSTER_NAME.pattern}\.([0-9a-f]{{16}}(\.draft)?|link|wanted)")


class Facts(NamedTuple):
    cluster: str
    """Its name, if the operator has given it one."""
    version: int
    model: str
    sha256: str
    era: int
    """The latest in which these weights are known to have been released."""
    file_sha256: str = ""
    """Of the weights as the device wrote them. `sha256` is of the download, which is not kept."""

    @classmethod
    def of(cls, offer: pb.AdapterReply, file_sha256: str) -> "Facts":
        name = offer.label or offer.cluster
        return cls(name, offer.version, offer.model, offer.sha256.hex(), offer.era, file_sha256)

    @classmethod
    def read(cls, folder: Path) -> "Facts | None":
        try:
            return cls(**json.loads((folder / FACTS_FILE).read_bytes()))
        except (FileNotFoundError, NotADirectoryError, ValueError, TypeError):
            return None

    def write(self, folder: Path) -> None:
        replace_file(folder / FACTS_FILE, json.dumps(self._asdict()).encode())


class Finding(NamedTuple):
    """What a device made of a release. `Holding` in `fleet.proto` has the fields but the last."""

    offered_sha256: str = ""
    examples: int = 0
    loss: float = 0.0
    former_loss: float = 0.0
    is_worse: bool = False
    is_answered_badly: bool = False
    ruined_night: int = 0
    """The first at whose work it is far worse. Examples up to it are kept, or spoilt nights would push them out."""


@dataclass
class Memo:
    """What a device has worked out about adapters. It can work it all out again, so one that is unreadable is empty."""

    losses: dict[str, dict[str, float]] = field(default_factory=dict)
    """Of whole answers, by the hash of the weights and that of the example."""
    findings: dict[str, Finding] = field(default_factory=dict)
    """By cluster."""
    tasks: list[str] = field(default_factory=list)
    """Those that the application named for its latest examples."""
    told: dict[str, str] = field(default_factory=dict)
    """The `file_sha256` of which the application was last told, by the name of the link."""


def is_withdrawn(servers: Servers, cluster: str, facts: Facts) -> bool:
    """Whether the ledger no longer has these weights among that cluster's releases."""
    offer = servers.adapter(pb.AdapterRequest(cluster=cluster, kept_sha256=bytes.fromhex(facts.sha256)))
    return offer.model != facts.model or not offer.cluster or bool(facts.sha256 and offer.is_kept_withdrawn)


class AdapterFolder:
    def __init__(self, state: Path) -> None:
        self.in_use, self._copies = state / "adapter", state / "adapters"
        self._spent = self._copies / "fleettune-fetched.bytes"
        self._base = self._copies / "fleettune-base.json"
        self._memo = self._copies / "fleettune-memo-1.json"
        self._wants_gguf = self._copies / "fleettune-wants-gguf"

    def links(self) -> dict[Path, Facts]:
        """Those that lead to an adapter, with the one in use first."""
        return {link: facts for link in (self.in_use, *map(self.link_of, self._own())) if (facts := Facts.read(link))}

    def want_gguf(self) -> None:
        """From now on, each adapter that any process checks or puts in use is also kept as GGUF."""
        with self.alone():
            self._wants_gguf.touch()

    def mend_gguf(self, link: Path) -> None:
        if Facts.read(link) and self._lacks_gguf(link):
            with self.alone():
                self._write_gguf(link)

    def _lacks_gguf(self, folder: Path) -> bool:
        """Whether the file is wanted, and is missing or differs from the hash beside it."""
        try:
            if self._wants_gguf.exists():
                return (folder / _GGUF_HASH_FILE).read_bytes() != sha256_of(folder / GGUF_FILE).hex().encode()
        except OSError:
            return True
        return False

    def _write_gguf(self, folder: Path) -> None:
        """Call `alone`."""
        from fleettune.model.gguf_export import export_gguf  # its library takes memory that other devices can use

        require_room(folder, (folder / WEIGHTS_FILE).stat().st_size, spare=0)
        export_gguf(folder, ModelConfig.load(self._copies.with_name("model")), folder / GGUF_FILE)
        replace_file(folder / _GGUF_HASH_FILE, sha256_of(folder / GGUF_FILE).hex().encode())

    def link_of(self, cluster: str) -> Path:
        """The name is a server's word, so it is checked before it becomes a path."""
        if not CLUSTER_NAME.fullmatch(cluster):
            raise UserError(f"A server named the cluster {cluster[:64]!r}, which no real one does: tell the operator.")
        return self._copies / cluster

    def place_for(self, offer: pb.AdapterReply) -> Path:
        return self.link_of(offer.cluster).with_suffix(f".{offer.sha256.hex()[:16]:0<16}")

    def version_of(self, cluster: str) -> int:
        return facts.version if (facts := Facts.read(self.link_of(cluster))) else 0

    def is_named(self, cluster: str) -> bool:
        """Whether it has this cluster's adapter under a name that the operator has given, or lost it to damage."""
        if not CLUSTER_NAME.fullmatch(cluster):
            return False
        facts = Facts.read(link := self.link_of(cluster))
        return facts.cluster != cluster if facts else link.with_suffix(".wanted").exists()

    def put_in_use(self, offer: pb.AdapterReply) -> None:
        """Call `alone`, once the weights are in their place."""
        link, place = self.link_of(offer.cluster), self.place_for(offer)
        if self._lacks_gguf(place):
            self._write_gguf(place)
        kept = Facts.read(place)
        Facts.of(offer, kept.file_sha256 if kept else sha256_of(place / WEIGHTS_FILE).hex()).write(place)
        if link.resolve() != place.resolve():
            self.make_way_for(offer)
            _point(link, Path(place.name))
            link.with_suffix(".wanted").unlink(missing_ok=True)

    def memo(self) -> Memo:
        try:
            memo = Memo(**json.loads(self._memo.read_bytes()))
            memo.findings = {cluster: Finding(*each) for cluster, each in memo.findings.items()}
        except (OSError, ValueError, TypeError, AttributeError):
            return Memo()
        return memo

    @contextmanager
    def changing_memo(self) -> Iterator[Memo]:
        """A full disk loses the change."""
        memo = self.memo()
        yield memo
        with suppress(OSError), self.alone():
            replace_file(self._memo, json.dumps(asdict(memo)).encode())

    def holdings(self, era: int) -> pb.HoldingsRequest:
        request, findings = pb.HoldingsRequest(era=era), self.memo().findings
        for cluster in sorted(self._own().keys() | findings.keys())[:MOST_HOLDINGS]:
            facts, finding = Facts.read(self.link_of(cluster)), findings.get(cluster, Finding())
            found = finding._asdict() | {"offered_sha256": bytes.fromhex(finding.offered_sha256)}
            del found["ruined_night"]
            sha256 = bytes.fromhex(facts.sha256 if facts else "")
            request.holdings.add(cluster=cluster, sha256=sha256, is_in_use=cluster == self.preferred(), **found)
        return request

    def note_base(self, link: Path, base: str) -> None:
        """Call `alone`. Where the application has the base model of that adapter."""
        if facts := Facts.read(link):
            replace_file(self._base, json.dumps({facts.model: base}).encode())

    def base_of(self, model: str) -> str | None:
        try:
            return json.loads(self._base.read_bytes()).get(model)
        except (OSError, ValueError):
            return None

    def rename(self, cluster: str, label: str) -> None:
        if (facts := Facts.read(link := self.link_of(cluster))) and facts.cluster != label:
            with self.alone():
                if Facts.read(link) == facts:
                    facts._replace(cluster=label).write(link)

    def make_way_for(self, offer: pb.AdapterReply) -> None:
        """Call `alone`. Of the cluster's other downloads it leaves the latest, which an application may be reading."""
        link, place, wanted = self.link_of(offer.cluster), self.place_for(offer), f"{offer.cluster}.wanted"
        for path in self._own().get(offer.cluster, []):
            if path.name.removesuffix(".draft") not in (link.name, link.resolve().name, place.name, wanted):
                remove(path)

    def prefer(self, cluster: str, least_version: int = 1) -> None:
        """Points `adapter` at this cluster's, if there is one."""
        if self.version_of(cluster) >= least_version and self.preferred() != cluster:
            with self.alone():
                _point(self.in_use, Path(self._copies.name, cluster))

    def keep_only(self, clusters: Collection[str]) -> None:
        """Deletes other clusters' adapters, except the one that `adapter` points at."""
        kept = {*clusters, self.preferred()}
        for cluster in (self._own().keys() | self.memo().findings.keys()) - kept:
            self.discard(cluster)

    def clear(self) -> None:
        for cluster in self._own():
            self.discard(cluster)

    def discard(self, cluster: str) -> None:
        with self.alone():
            self._drop(cluster)
        if cluster in self.memo().findings:
            with self.changing_memo() as memo:
                memo.findings.pop(cluster, None)

    def drop_undone(self, servers: Servers, era: int) -> None:
        """After a restore or a rebase, keeps only the weights that are still among their cluster's releases."""
        for cluster in self._own():
            if (facts := Facts.read(link := self.link_of(cluster))) and facts.era < era:
                is_undone = is_withdrawn(servers, cluster, facts)
                with self.alone():
                    if Facts.read(link) != facts:  # another process has seen to it
                        continue
                    if not is_undone:
                        facts._replace(era=era).write(link)
                        continue
                    self._drop(cluster)
                log.warning("Version %d of %s is withdrawn by a restore or a new model.", facts.version, cluster)

    def drop_damaged(self) -> None:
        """Deletes the adapters that are no longer as they were written, so that they are fetched again.

        A GGUF file is made again from the sound weights beside it.
        """
        for cluster, paths in self._own().items():
            for path in filter(_is_damaged, paths):
                with self.alone():
                    if not _is_damaged(path):  # another process was replacing it
                        continue
                    if path.resolve() == self.link_of(cluster).resolve():
                        is_named = self.is_named(cluster)
                        self._drop(cluster)
                        if is_named:
                            replace_file(self.link_of(cluster).with_suffix(".wanted"), b"")
                    else:
                        remove(path)
                log.warning("The adapter in %s was damaged, and is deleted. Check this disk.", path)
            try:
                self.mend_gguf(self.link_of(cluster))
            except OSError as error:
                log.warning("The %s of %s is not written yet: %s", GGUF_FILE, cluster, error)

    def spent_by_fetch(self, round: int) -> int:
        """The bytes of the application's own fetches since that round opened."""
        try:
            noted_in, size = map(int, self._spent.read_bytes().split())
        except (OSError, ValueError):
            return 0
        return size * (noted_in == round)

    def count_fetch(self, round: int, size: int) -> None:
        with self.alone():
            replace_file(self._spent, b"%d %d" % (round, self.spent_by_fetch(round) + size))

    @contextmanager
    def alone(self) -> Iterator[None]:
        """A lock on the folder. It is never held over a call, which may wait while the device is told "not now"."""
        self._copies.mkdir(exist_ok=True)
        with (self._copies / "lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield
        give_to_the_device(self._copies.parent, "adapters", "history.jsonl")  # now, since a long fetch may be killed

    def _drop(self, cluster: str) -> None:
        """Call `alone`. The links go first, so that none leads to half of an adapter."""
        is_copy = not self.in_use.is_symlink() and _is_own(self.in_use)
        if is_copy or self.preferred() == cluster:
            remove(self.in_use)
        for path in self._own().get(cluster, []):
            remove(path)

    def preferred(self) -> str:
        """The cluster at whose adapter `adapter` points."""
        target = self.in_use.readlink() if self.in_use.is_symlink() else Path()
        return target.name if target.parent == Path(self._copies.name) else ""

    def _own(self) -> dict[str, list[Path]]:
        own: dict[str, list[Path]] = {}
        for path in sorted(self._copies.glob("c*")):
            if _DOWNLOAD.fullmatch(path.name) or (CLUSTER_NAME.fullmatch(path.name) and _is_own(path)):
                own.setdefault(path.name.partition(".")[0], []).append(path)
        return own


def _is_damaged(folder: Path) -> bool:
    """One that this process may not read, or that has no facts yet, is not."""
    try:
        if not (facts := Facts.read(folder)):
            return False
        json.loads((folder / SETTINGS_FILE).read_bytes())
        return facts.file_sha256 not in ("", sha256_of(folder / WEIGHTS_FILE).hex())
    except OSError as error:
        return error.errno in (errno.ENOENT, errno.EIO)
    except ValueError:
        return True


def _is_own(link: Path) -> bool:
    """A link is a real folder if the state folder was copied by a tool that follows links."""
    if link.is_symlink():
        target = link.readlink()
        return not target.is_absolute() and bool(CLUSTER_NAME.match(target.name))
    return link.is_dir() and {path.name for path in link.iterdir() if GGUF_FILE not in path.name} == _FILES


def _point(link: Path, target: Path) -> None:
    if link.exists() and not _is_own(link):
        raise UserError(f"{link} is not this device's, and it needs that name: move it away.")
    (draft := link.with_name(f"{link.name}.link")).unlink(missing_ok=True)
    draft.symlink_to(target)
    if not link.is_symlink():
        remove(link)
    draft.replace(link)
    sync_folder_of(link)


def remove(path: Path) -> None:
    """For good. A folder's facts go first, since they say that its weights are whole."""
    if path.is_dir() and not path.is_symlink():
        remove(path / FACTS_FILE)
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)
    sync_folder_of(path)

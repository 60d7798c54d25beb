"""The released adapters in a state folder. Another process may be using it too.

`adapters/<cluster>` links to each cluster's latest, and `adapter` to one of those: see `linking.py`. A link
changes in one step, so a reader never sees half of an adapter. Nothing that a device did not put there is deleted.
"""

import fcntl
import json
import logging
import os
import re
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from fleettune.device.adapter_files import (
    FACTS_FILE,
    GGUF_FILE,
    SETTINGS_FILE,
    WEIGHTS_FILE,
    Facts,
    damaged_file,
    has_sound_gguf,
    is_damaged,
    remove,
    write_gguf,
    write_settings,
)
from fleettune.device.adapter_marks import Marks
from fleettune.device.download import sha256_of
from fleettune.device.memo import Memo
from fleettune.device.state_folder import give_to_the_device
from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import KEPT_ROUNDS
from fleettune.wire.files import replace_file, sync_folder_of

log = logging.getLogger(__name__)

CLUSTER_NAME = re.compile("c[0-9]{1,9}")
_FILES = {FACTS_FILE, SETTINGS_FILE, WEIGHTS_FILE}
_DOWNLOAD = re.compile(rf"{CLUSTER_NAME.pattern}\.([0-9a-f]{{16}}(\.draft)?|link|wanted|doubted)")


class AdapterFolder:
    def __init__(self, state: Path) -> None:
        self.in_use, self.copies = state / "adapter", state / "adapters"
        self.marks, self._model = Marks(self.copies), state / "model"
        self._spent = self.copies / "fleettune-fetched.bytes"
        self._base = self.copies / "fleettune-base.json"
        self._memo = self.copies / "fleettune-memo-1.json"
        self._wants_gguf = self.copies / "fleettune-wants-gguf"
        self._unwritten: Memo | None = None

    def links(self) -> dict[Path, Facts]:
        """Those that lead to an adapter, with the one in use first."""
        return {link: facts for link in self.all_links() if (facts := Facts.read(link))}

    def all_links(self) -> list[Path]:
        return [self.in_use, *map(self.link_of, self.paths())]

    def clusters(self) -> set[str]:
        """Those of which it has an adapter, or wants one back."""
        return {each for each in self.paths() if Facts.read(self.link_of(each)) or self._is_wanted(each)}

    @property
    def wants_gguf(self) -> bool:
        return self._wants_gguf.exists()

    def want_gguf(self) -> None:
        """From now on, each adapter that any process checks or puts in use is also kept as GGUF."""
        with self.alone():
            self._wants_gguf.touch()

    def mend_gguf(self, link: Path) -> None:
        if Facts.read(link) and self._lacks_gguf(link):
            with self.alone():
                self._forget_telling(link.resolve())
                write_gguf(link, self._model)

    def _lacks_gguf(self, folder: Path) -> bool:
        return self.wants_gguf and not has_sound_gguf(folder)

    def link_of(self, cluster: str) -> Path:
        """The name is a server's word, so it is checked before it becomes a path."""
        if not CLUSTER_NAME.fullmatch(cluster):
            raise UserError(f"A server named the cluster {cluster[:64]!r}, which no real one does: tell the operator.")
        return self.copies / cluster

    def place_for(self, offer: pb.AdapterReply) -> Path:
        return self.link_of(offer.cluster).with_suffix(f".{offer.sha256.hex()[:16]:0<16}")

    def version_of(self, cluster: str) -> int:
        return facts.version if (facts := Facts.read(self.link_of(cluster))) else 0

    def sha256_of(self, cluster: str) -> str:
        return facts.sha256 if (facts := Facts.read(self.link_of(cluster))) else ""

    def is_named(self, cluster: str) -> bool:
        """Whether it has this cluster's adapter under a name that the operator has given, or has lost it."""
        return facts.cluster != cluster if (facts := Facts.read(self.link_of(cluster))) else self._is_wanted(cluster)

    def _is_wanted(self, cluster: str) -> bool:
        return self.is_empty(cluster) or self.link_of(cluster).with_suffix(".wanted").exists()

    def is_empty(self, cluster: str) -> bool:
        """Whether its link leads nowhere, since its weights were damaged, or withdrawn with no room for others."""
        return (link := self.link_of(cluster)).is_symlink() and not Facts.read(link)

    def awaits_successor(self, cluster: str) -> bool:
        """Whether its adapter was withdrawn or lost, and it has neither taken a release since nor turned one down."""
        return self.link_of(cluster).is_symlink() and not self.version_of(cluster) and self._is_wanted(cluster)

    def end_waiting(self, cluster: str) -> None:
        self.link_of(cluster).with_suffix(".wanted").unlink(missing_ok=True)

    def empty(self, cluster: str) -> None:
        """Call `alone`. Deletes the weights, and leaves the links."""
        self._forget_telling(self.link_of(cluster))
        remove(self.link_of(cluster).resolve())

    def put_in_use(self, offer: pb.AdapterReply) -> None:
        """Call `alone`, once the weights are in their place. Version 0 leaves what has come of the release."""
        link, place = self.link_of(offer.cluster), self.place_for(offer)
        if base := self.base_of(offer.model):
            write_settings(place, base)
        if self._lacks_gguf(place):
            write_gguf(place, self._model)
        kept = Facts.read(place)
        Facts.of(offer, kept.file_sha256 if kept else sha256_of(place / WEIGHTS_FILE).hex()).write(place)
        if link.resolve() != place.resolve():
            if offer.version:
                self.make_way_for(offer)
            elif link.is_symlink():
                link.with_suffix(".wanted").touch()
            self._move(link, Path(place.name))
        if offer.version:
            self.end_waiting(offer.cluster)

    def memo(self) -> Memo:
        """One that is unreadable is empty, and the device measures again."""
        try:
            return self._unwritten or Memo.from_bytes(self._memo.read_bytes(), self.sha256_of)
        except (OSError, ValueError, TypeError, AttributeError, LookupError):
            return Memo()

    @contextmanager
    def changing_memo(self) -> Iterator[Memo]:
        """What a full disk has no room for stays in memory, until `save_memo` or a later change."""
        with ExitStack() as stack:
            with suppress(OSError):
                stack.enter_context(self.alone())
            before = (memo := self.memo()).to_bytes()
            yield memo
            if self._unwritten or memo.to_bytes() != before:
                self._unwritten = memo
                with suppress(OSError):
                    replace_file(self._memo, memo.to_bytes())
                    self._unwritten = None

    def save_memo(self) -> None:
        if self._unwritten:
            with self.changing_memo():
                pass

    def objections(self) -> set[tuple[int, str]]:
        """The nights and clusters whose examples have shown a release to be worse than an adapter that it still has."""
        return {
            (night, cluster)
            for cluster, each in self.memo().findings.items()
            if each.is_worse and each.offered_sha256 != each.own_sha256 == self.sha256_of(cluster)
            for night in each.nights[-KEPT_ROUNDS:]
        }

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
        for path in self.paths().get(offer.cluster, []):
            if path.name.removesuffix(".draft") not in (link.name, link.resolve().name, place.name, wanted):
                remove(path)

    def prefer(self, cluster: str) -> None:
        """Points `adapter` at this cluster's. If the device has none, the links await its release."""
        link = self.link_of(cluster)
        if self.preferred() == cluster and os.path.lexists(link):
            return
        with self.alone():
            if not os.path.lexists(link):
                self._move(link, Path(self.place_for(pb.AdapterReply(cluster=cluster)).name))
            self._move(self.in_use, Path(self.copies.name, cluster))

    def keep_only(self, clusters: Collection[str]) -> None:
        """Deletes other clusters' adapters, except the one that `adapter` points at."""
        kept, memo = {*clusters, self.preferred()}, self.memo()
        for cluster in {*self.paths(), *memo.findings, *memo.unmeasured} - kept:
            self.discard(cluster)

    def distrust(self) -> None:
        """Takes every adapter out of use, until `drop_undone` has asked the ledger about its weights.

        What servers helped to measure is measured again. Until then, a release is taken to be as bad as the last was.
        """
        if not self.copies.exists():
            return
        with self.changing_memo() as memo:
            worse = {name: each for name, each in memo.findings.items() if each.is_worse}
            memo.findings = {name: each._replace(offered_sha256=bytes(32).hex()) for name, each in worse.items()}
            memo.losses, memo.linked_in = {}, 0
        for cluster in self.paths():
            link, doubted = self.link_of(cluster), self.doubted(cluster)
            self._link_if_a_copy(cluster)
            with self.alone():
                self._forget_telling(link)
                if self.sha256_of(cluster):
                    remove(doubted)
                    sync_folder_of(link.resolve().rename(doubted))
                for path in self.paths().get(cluster, []):
                    if path != doubted and not (path == link and link.is_symlink()):
                        remove(path)
                if not (doubted.exists() or link.is_symlink()):  # a link that awaits a release goes on doing so
                    self.drop(cluster)
        if not self.in_use.is_symlink() and _is_own(self.in_use):
            remove(self.in_use)

    def doubted(self, cluster: str) -> Path:
        """Where `distrust` keeps the cluster's weights."""
        return self.link_of(cluster).with_suffix(".doubted")

    def trust_again(self, cluster: str, sha256: str) -> None:
        """Call `alone`. Puts the doubted weights back in use."""
        place = self.place_for(pb.AdapterReply(cluster=cluster, sha256=bytes.fromhex(sha256)))
        self._move(self.link_of(cluster), Path(place.name))
        sync_folder_of(self.doubted(cluster).rename(place))

    def _link_if_a_copy(self, cluster: str) -> None:
        is_a_copy = not self.in_use.is_symlink() and Facts.read(self.in_use) == Facts.read(self.link_of(cluster))
        if is_a_copy and self.version_of(cluster):
            self.prefer(cluster)

    def discard(self, cluster: str) -> None:
        with self.alone():
            self.drop(cluster)
        with self.changing_memo() as memo:
            memo.findings.pop(cluster, None)
            memo.unmeasured.pop(cluster, None)

    def drop_damaged(self) -> None:
        """Deletes the adapters that are no longer as they were written, so that they are fetched again.

        Settings and a GGUF file are made again from sound weights, and an `adapter` that is a copy becomes a link.
        """
        for cluster, paths in self.paths().items():
            for path in filter(is_damaged, paths):
                with self.alone():
                    self._mend_or_delete(cluster, path)
            self._link_if_a_copy(cluster)
            try:
                self.mend_gguf(self.link_of(cluster))
            except OSError as error:
                log.warning("The %s of %s is not written yet: %s", GGUF_FILE, cluster, error)

    def _mend_or_delete(self, cluster: str, path: Path) -> None:
        name, facts = damaged_file(path), Facts.read(path)
        if not (name and facts):  # another process was replacing it
            return
        self._forget_telling(path)
        if name == SETTINGS_FILE:
            write_settings(path, self.base_of(facts.model))
            log.warning("%s was damaged, and is written again. Check this disk.", path / name)
            return
        if path == self.link_of(cluster) and not path.is_symlink():  # a copy has no link to leave
            is_named = self.is_named(cluster)
            self.drop(cluster)
            if is_named:
                replace_file(path.with_suffix(".wanted"), b"")
        else:
            remove(path.resolve())
        log.warning("The adapter in %s was damaged, and is deleted. Check this disk.", path)

    def note_withdrawal(self, cluster: str, task: str) -> None:
        """Call `alone`, after `empty`. The application must hear of it, though there is nothing to load."""
        self.marks.note_withdrawal(self.in_use if self.preferred() == cluster else self.link_of(cluster), task)

    def _forget_telling(self, folder: Path) -> None:
        """Call before its weights leave. An application that starts meanwhile must hear if they come back."""
        for link in self.in_use, self.copies / folder.name.partition(".")[0]:
            if link.resolve() == folder.resolve():
                self.marks.clear(link)

    def _move(self, link: Path, target: Path) -> None:
        """Call `alone`. The application may load the new weights before it is told, so it must hear if they go."""
        if len({facts and facts.file_sha256 for facts in map(Facts.read, (link, link.parent / target))}) > 1:
            self._forget_telling(link)
        _point(link, target)

    def spent_by_fetch(self, round: int) -> int:
        """The bytes of the application's own fetches since that round opened."""
        try:
            noted_in, size = map(int, self._spent.read_bytes().split())
        except (OSError, ValueError):
            return 0
        return size if noted_in == round else 0

    def count_fetch(self, round: int, size: int) -> None:
        with self.alone():
            replace_file(self._spent, b"%d %d" % (round, self.spent_by_fetch(round) + size))

    @contextmanager
    def alone(self) -> Iterator[None]:
        """A lock on the folder. It is never held over a call, which may wait while the device is told "not now"."""
        self.copies.mkdir(exist_ok=True)
        with (self.copies / "lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield
        give_to_the_device(self.copies.parent, "adapters", "history.jsonl")  # now, since a long fetch may be killed

    def drop(self, cluster: str) -> None:
        """Call `alone`. Deletes all of the cluster's. The links go first, so that none leads to half of an adapter."""
        self._forget_telling(self.link_of(cluster))
        is_copy = not self.in_use.is_symlink() and _is_own(self.in_use)
        if is_copy or self.preferred() == cluster:
            remove(self.in_use)
        for path in self.paths().get(cluster, []):
            remove(path)

    def preferred(self) -> str:
        """The cluster at whose adapter `adapter` points."""
        target = self.in_use.readlink() if self.in_use.is_symlink() else Path()
        return target.name if target.parent == Path(self.copies.name) else ""

    def paths(self) -> dict[str, list[Path]]:
        """Returns all that the device has put in `adapters`, by cluster."""
        own: dict[str, list[Path]] = {}
        for path in sorted(self.copies.glob("c*")):
            if _DOWNLOAD.fullmatch(path.name) or (CLUSTER_NAME.fullmatch(path.name) and _is_own(path)):
                own.setdefault(path.name.partition(".")[0], []).append(path)
        return own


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

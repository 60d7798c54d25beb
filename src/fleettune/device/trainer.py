"""A real device, from its token to its nights. `fleettune device` is this class and little else.

with Trainer("/var/lib/fleettune", token) as trainer:
    trainer.train_nightly()  # on what the application adds to `Queue("/var/lib/fleettune")`
"""

import errno
import logging
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from inspect import iscoroutinefunction
from pathlib import Path
from threading import Lock
from typing import Any, Self, get_args

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.announcing import OnRelease
from fleettune.device.asking_memory import note_limit
from fleettune.device.disk import Disk, forget_examples
from fleettune.device.examples.inbox import Inbox
from fleettune.device.examples.progress import Progress, none_of, summed
from fleettune.device.examples.replacing import Replacer, Rule
from fleettune.device.examples.sources import Source, folder_sources, with_tasks
from fleettune.device.folder_term import Fenced, Term
from fleettune.device.former_name import join_as_itself, note_name, refuse_anothers_token, refuse_if_it_may_be_wiped
from fleettune.device.limits import Limits, NotNow, Stopped
from fleettune.device.memory import spare_bytes
from fleettune.device.parting import finish_parting, is_to_part, part, shared_now
from fleettune.device.program import Device
from fleettune.device.queue import MOST_MB, Queue
from fleettune.device.state_folder import TRAINING_LOCK_FILE, claim
from fleettune.errors import UserError
from fleettune.model.fields import Fields
from fleettune.wire.calls import LONGEST_KIND, is_a_kind
from fleettune.wire.enrollment import keyed_serial, read_token, servers_ca_pem
from fleettune.wire.files import replace_file
from fleettune.wire.identity import CERTIFICATE_FILE, SERVERS_CA_FILE, Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import REVOKED, Reason, Refused, TryAgain
from fleettune.wire.repeats import Files
from fleettune.wire.task_names import TASK_NAME

log = logging.getLogger(__name__)

FIRST_RETRY_S, LONGEST_RETRY_S = 2.0, 20.0


class Trainer:
    def __init__(
        self,
        folder: Path | str,
        token: str | None = None,
        memory_mb: int | None = None,
        kind: str = "device",
        mb_a_night: float | None = None,
        not_now: NotNow = lambda: None,
        replace: Sequence[Rule] = (),
        on_progress: Callable[[Progress], None] = lambda _: None,
        data: Path | str | None = None,
        files: Files | None = None,
        fields: Mapping[str, str] | Fields | None = None,
        queue_mb: float = MOST_MB,
        gguf: bool = False,
        on_release: OnRelease | None = None,
        name: str = "",
    ) -> None:
        """`folder` is the device's own, for its key, its layers and its notes. `token` is needed the first time.

        `memory_mb` is for the whole process, the application included. `mb_a_night` caps the link, both ways together.
        `not_now` is asked before each step: while it returns a reason, or True, the device hands in and then waits.

        `replace` names secrets to swap for made-up ones, beside the deployment's: "phone", "email", "card", a regular
        expression, or a function that lists the secrets in a text.

        `on_progress` is called in the training thread, when the examples have been read and whenever more are saved.
        `data` is the examples' folder, if they have one: a hidden note there tells a wiped device its former name.

        `files` says what the application does with followed files and with `train`'s lists: "append" to them, "replace"
        them with new data, or keep each line "unique". Without it the deployment says, or a file's repeats wait until
        one does; a list with a new name is then new. `fields` says where a line has its prompt, label and so on.

        With `gguf`, each adapter also has an adapter.gguf, for llama.cpp. `on_release` is called in the training thread
        with a `Released`, once other weights are in place. If it raises, it is called again in the next round.

        `name` is the machine's own, such as its serial number. With a depot's token, a wiped machine gets its former
        name back by it, and a clone gets a new one. Training raises `Fenced` if another folder has this one's name.
        """
        if on_release and (not callable(on_release) or iscoroutinefunction(on_release)):
            raise UserError("on_release is called in the training thread: give a function that is not async.")
        if files not in (None, *get_args(Files)):
            raise UserError(f"There is no way with files named {files!r}: choose from {', '.join(get_args(Files))}.")
        if not is_a_kind(kind):
            raise UserError(f"The kind {kind!r} cannot be reported: give 1 to {LONGEST_KIND} printable characters.")
        self._files, self._fields = files, fields if isinstance(fields, Fields) else Fields(fields)
        self.queue = Queue(folder, queue_mb)
        self._inbox: Inbox | None = None
        self._replace = [replace] if isinstance(replace, str) else list(replace)
        Replacer(self._replace)  # a mistake is reported now, and not in the night
        self._on_progress, self._on_release, self._in_use = on_progress, on_release, Lock()
        self.progress = none_of(1)
        """The latest, over all the sources that the device last read. Before the first reading none may be deleted."""
        self._folder, self._data, self._kind = Path(folder), Path(data) if data else None, kind
        self._memory_bytes = memory_mb << 20 if memory_mb else spare_bytes()
        cap = None if mb_a_night is None else int(mb_a_night * 2**20)
        self._limits = Limits(process_bytes=memory_mb and memory_mb << 20, bytes_a_night=cap, not_now=not_now)
        self._token, self._serial = read_token(token) if token else None, name
        with ExitStack() as stack:
            try:
                stack.enter_context(claim(self._folder))
                if (self._folder / TRAINING_LOCK_FILE).exists():
                    claim(self._folder, TRAINING_LOCK_FILE).close()
                (disk := Disk(self._folder)).prepare()
                disk.note_own_rules(self._replace)  # `fetch` does not know them, and may come before any training
                note_limit(self._folder, memory_mb)
                if gguf:
                    AdapterFolder(self._folder).want_gguf()
                self._start_as(self._identify())
                self._coordinators = (self._folder / "coordinators").read_text().split()
            except OSError as error:
                raise (DiskFull if error.errno in (errno.ENOSPC, errno.EDQUOT) else UserError)(
                    self._disk_trouble(error)
                ) from None
            self.close = stack.pop_all().close

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def name(self) -> str:
        return self._credentials.name

    def train(
        self, name: str, examples: Iterable[tuple[str, str] | Mapping[str, Any]], measure: bool = True, task: str = ""
    ) -> Progress:
        """Waits for an open round, and trains until all is acknowledged or the round is over.

        It also returns at the byte cap. The next call then waits for a later round, which renews the cap.

        The list counts as a followed file of that `name`: a later call whose list begins with all of this one trains
        only the rest. Give each new list a new name. The queue is trained too. `task` is one that the operator has
        named; without it, the examples decide.

        A few examples are held back, and the call may last until the round has closed, to measure its last version on
        them. Without `measure` it returns sooner, but a version that no device measures is not released.
        """
        _check_task_names([task])
        records = examples if isinstance(examples, Sequence) else list(examples)
        if records:
            refuse_if_it_may_be_wiped(self._folder, self.name, self._serial)
        source, after = Source(name or "examples", lambda: records, task, fields=self._fields), 0
        with self._alone():
            self.progress = Progress(0, len(records))
            with suppress(Stopped):
                while True:
                    after, device = self._take_part(lambda _: [source], after, measure, is_a_list=True)
                    if device.progress:
                        break
            return self.progress

    def stop(self) -> None:
        """Makes `train` or `train_nightly` hand in the steps that are done, and return.

        Any thread or signal handler may call it. This trainer then trains no more. A new one on the same folder goes on
        from there.
        """
        self._limits.stopping.set()

    def forget(self, waiting_too: bool = False) -> int:
        """Erases the device's copies of the examples that are saved or held back, or of all. Returns how many."""
        try:
            return forget_examples(self._folder, waiting_too)
        except OSError as error:
            raise UserError(self._disk_trouble(error)) from None

    def retrain_unsure(self) -> None:
        """Takes the examples that may have been trained already for new. Some may then be trained twice."""
        with self._alone():
            self.queue.settle(train=True)

    def train_nightly(
        self,
        data: Path | str | None = None,
        nights: int | None = None,
        tasks: Mapping[str, str] | None = None,
        inbox: Path | str | None = None,
    ) -> None:
        """Trains the queue in every round, or in that many. Outlasts a full disk.

        It also trains what is new in the files of `data`, which it leaves as they are, and moves the files of `inbox`
        into the queue. `tasks` maps patterns of files, such as chat-*.jsonl, to tasks that the operator has named.
        """
        folders, patterns = [Path(each).resolve() for each in (data, inbox) if each], tasks or {}
        if self._folder.resolve() in folders:
            raise UserError(
                f"{self._folder} cannot hold both the examples and the device's state: give each its own folder."
            )
        _check_task_names(patterns.values())
        if data and inbox and folders[1].is_relative_to(folders[0]):
            raise UserError(f"The inbox {inbox} is in the data folder, so its files would count twice: move it out.")
        if data:
            refuse_if_it_may_be_wiped(self._folder, self.name, self._serial)

        def sources(_night: int) -> list[Source]:
            return with_tasks(folder_sources(Path(data), self._fields), patterns) if data else []

        log.info("This is device %s, with %d MB of memory. Waiting for a round.", self.name, self._memory_bytes >> 20)
        with self._alone():
            self._inbox = Inbox(Path(inbox), self.queue, patterns, self._fields) if inbox else None
            self._train_nights(sources, nights)

    @contextmanager
    def _alone(self) -> Iterator[None]:
        """Two calls at once would each keep their own account of what is saved, in the same files."""
        if not self._in_use.acquire(blocking=False):
            raise UserError("This trainer is training already: wait until that call has returned.")
        with ExitStack() as stack:
            stack.callback(self._in_use.release)
            with suppress(OSError):  # the night reports a disk that fails, and outlasts it
                stack.enter_context(claim(self._folder, TRAINING_LOCK_FILE))
            yield

    def _train_nights(self, sources: Callable[[int], Sequence[Source]], nights: int | None) -> None:
        night, said, retry_s = 0, "", FIRST_RETRY_S
        while nights != 0 and not (said and self._limits.stopping.is_set()):
            try:
                night, device = self._take_part(sources, night, measures=True)
            except Stopped:
                return log.info("Stopped. What is not saved yet is trained after the next start.")
            except _Setback as setback:
                if str(setback) != said:
                    log.error("%s", said := str(setback))
                self._limits.stopping.wait(retry_s)
                retry_s = min(2 * retry_s, LONGEST_RETRY_S)
                continue
            said, retry_s = "", FIRST_RETRY_S
            if nights is not None and device.progress is not None:
                nights -= 1
                if not nights and not self._stay_for_releases(device):
                    nights = 1

    def _stay_for_releases(self, device: Device) -> bool:
        """False if a restore has undone its last night."""
        try:
            return device.morning()
        except (Refused, Stopped):
            return True
        except OSError as error:
            raise UserError(self._disk_trouble(error)) from None

    def _take_part(
        self, sources: Callable[[int], Sequence[Source]], after: int, measures: bool, is_a_list: bool = False
    ) -> tuple[int, Device]:
        files = self._files or ("append" if is_a_list else None)
        try:
            link = GrpcLink(self._credentials, self._limits.traffic, self._coordinators_to_spare)
            device = Device(
                self._credentials, self._coordinators, self._folder, None, sources, self._memory_bytes, self._kind,
                link, self._limits, measures, self._replace, self._report, waits_at_cap=is_a_list,
                files=files, inbox=self._inbox, on_release=self._on_release, fields=self._fields,
                listen=link.listen, term=self._term,
            )  # fmt: skip
            return device.night(after), device
        except OSError as error:
            raise _Setback(self._disk_trouble(error)) from None
        except Fenced:
            if not (self._serial and self._token and self._token.name != self.name):  # only a depot's can be used again
                raise
            shared = None if self._term.number else self._at_start  # one that never had the name started as a copy
            self._start_as(part(self._folder, self._data, self._token, self.name, self._serial, shared))
            return self._take_part(sources, after, measures, is_a_list)
        except TryAgain as error:
            raise _Setback(f"The model's download failed ({error}): it will be tried again.") from None
        except Refused as refusal:
            if refusal.reason != Reason.NOT_ENROLLED or refusal.why == REVOKED or self._token is None:
                raise UserError(f"The cluster refused {self.name}: {refusal.why}.") from None
        # A restored backup may be older than this device's enrollment.
        token, self._token = self._token, None
        self._start_as(join_as_itself(self._folder, self._data, token, self._credentials, self._serial))
        return self._take_part(sources, after, measures, is_a_list)

    def _coordinators_to_spare(self) -> list[str]:
        """For questions that only save time, and so get nothing of a byte cap's second half."""
        return self._coordinators if self._limits.has_half_left() else []

    def _report(self, by_source: Mapping[str, Progress]) -> None:
        self.progress = summed(by_source.values())
        self._on_progress(self.progress)

    def _start_as(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._at_start = shared_now(self._folder, self._data) if self._serial else None
        self._term = Term(self._folder, self.name, keyed_serial(credentials.bookmark_key, self._serial))

    def _identify(self) -> Credentials:
        """A device that has joined keeps its name, and takes from a later token only the coordinators' addresses."""
        finish_parting(self._folder, self._data)
        keys, token = self._folder / "keys", self._token
        known = Credentials.load(keys) if (keys / CERTIFICATE_FILE).exists() else None
        if token is None:
            if known is None:
                raise UserError("This device has not joined yet: give it a token from `fleettune enroll`.")
            note_name(self._folder, self._data, known)
            return known
        if known and known.servers_ca_pem != servers_ca_pem(token):
            raise UserError(
                f"{self._folder} belongs to another deployment: choose another folder, "
                f"or remove {keys / CERTIFICATE_FILE} if this one has been given new keys."
            )
        if known and is_to_part(self._folder, token, known.name, self._serial):
            known = part(self._folder, self._data, token, known.name, self._serial)
        if known:
            note_name(self._folder, self._data, known)
            refuse_anothers_token(self._folder, self._data, token, known.name)
        if not (trusted := keys / SERVERS_CA_FILE).exists() or trusted.read_bytes() != servers_ca_pem(token):
            Disk(self._folder).distrust_servers()
        addresses, path = "\n".join(token.coordinators), self._folder / "coordinators"
        if not path.exists() or path.read_text() != addresses:
            replace_file(path, addresses.encode())
        return known or join_as_itself(self._folder, self._data, token, serial=self._serial)

    def _disk_trouble(self, error: OSError) -> str:
        place = error.filename or self._folder
        return f"Cannot use {place} ({error.strerror}): make room or allow access. No example is lost meanwhile."


class DiskFull(UserError):
    """The trainer could not start. It can once there is room."""


class _Setback(UserError):
    """An error that may clear by itself, so the night is tried again."""


def _check_task_names(names: Iterable[str]) -> None:
    """Examples would wait for ever for a task that cannot be declared."""
    if odd := [name for name in names if name and not TASK_NAME.fullmatch(name)]:
        raise UserError(f"No task can be named {odd[0]!r}: see `fleettune task`.")

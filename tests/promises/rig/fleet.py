"""A real deployment in the current folder: four machines that run `fleettune up`, and tapped devices in depots."""

import json
import os
import random
import shutil
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from importlib.resources import files
from pathlib import Path

import psutil

from tests.promises.rig import clocks, disks, stores
from tests.promises.rig.data import CANARY, POOL, SECRET, TASKS, Data, twin_of
from tests.promises.rig.network import DEPOTS, FIRST_PORT, HOSTS, HUBS, Lan
from tests.promises.rig.options import Options
from tests.promises.rig.processes import Processes, beside, paused
from tests.promises.rig.shell import Operator, wait

TAP = Path(__file__).with_name("tap.py")
TAP_DIED = 77
HOOKS = Path(__file__).with_name("hooks")
TRIPWIRES, WITNESS = Path("tripwires"), Path("witness")
SMALL_MODEL = Path(str(files("fleettune") / "model" / "small"))
MEMORY_MB = (160, 160, 160, 320, 640)
REAL_MODEL_MB = 400
"""What each device gets on top of that for a real model."""
TROUBLES = {"probes": 0.02, "deaths": 0.04, "lost_replies": 0.01, "poisons": 0.002}
"""The chances of the tap's troubles, on every third device."""
DELAY_S, SLOW_DELAY_S, SLOW_SHARE = 0.06, 0.6, 0.15
FENCED_WITHIN_S = 180


class Fleet:
    def __init__(self, options: Options) -> None:
        self.options, self.dice = options, random.Random(options.seed)
        self.names = [f"d{n:02}" for n in range(options.devices)]
        self.slow = set(self.dice.sample(self.names, round(SLOW_SHARE * options.devices) * options.has_links))
        self.revoked: set[str] = set()
        self.cloned: set[str] = set()
        self._twins_at_work: set[str] = set()
        self._caps: dict[str, int] = {}
        self.skews_s = dict.fromkeys(HOSTS, 0)
        self.computing = HOSTS[-options.computing :]
        self.deck: list = []
        """The faults that `in_turn` has yet to deal."""
        self.used_token = ""
        """One with which a device has joined."""
        self._latest_tokens: dict[str, str] = {}
        self._replaced_keys: dict[str, set[bytes | None]] = defaultdict(lambda: {None})
        self._starts, self._is_over = 0, False
        for folder in ("logs", "records", "histories", "moments", "adapters", disks.OLD):
            Path(folder).mkdir()
        is_timed = {"engines", "workers", "relays", "links"} & set(options.nights)
        hooks = {TRIPWIRES: is_timed, WITNESS: options.has_a_witness}
        self._hooks = {folder.name.upper(): str(folder.resolve()) for folder, is_on in hooks.items() if is_on}
        for folder in self._hooks.values():
            Path(folder).mkdir()
        self.lan, self.operator = Lan(), Operator(options.old_python)
        self.devices_python = self.operator.python
        """That of the release which a device runs when it is next started."""
        self.processes = Processes(self.lan)
        self.store = stores.KINDS[options.blobs](self.processes)
        self._init()
        self.data = Data(self.operator, options, self.names, self.slow, options.model or SMALL_MODEL)

    @property
    def enrolled(self) -> list[str]:
        return [name for name in self.names if name not in self.revoked]

    def switch_on(self) -> None:
        """Returns once every device has joined."""
        for host in HOSTS:
            self.power_on(host)
        for name in self.names:
            self.start_device(name)
        wait(lambda: sum(self.operator.status().get("stages", {}).values()) == len(self.names), 120, every_s=2)
        for task in TASKS if self.options.declares else ():
            self.operator.run("task", task, POOL / f"{task}.jsonl", tries=5)
        beside(self._watch)

    def switch_off(self) -> None:
        self._is_over = True
        with self.processes.reserve(*HOSTS, *self.names):
            for name in (*self.names, *map(twin_of, self.cloned), *HOSTS):
                self.processes.kill(name)

    def power_on(self, host: str, *options: str) -> None:
        slowable = [sys.executable, "-m", "fleettune.lab.emulator.faults.slow_disk", self.sync_file(host)]
        command = [*slowable * ("machines" in self.options.nights), *self.operator.fleettune, "up", "--machine", host]
        self.processes.start(host, host, [*command, *options], self.environment(host))

    def environment(self, host: str) -> dict[str, str]:
        """For that machine's servers."""
        if hooks := self._hooks | clocks.environment(self.skews_s.get(host, 0)):
            hooks["PYTHONPATH"] = os.pathsep.join(filter(None, [str(HOOKS), os.getenv("PYTHONPATH")]))
        return hooks | {"RIG_HOST": host}

    def server(self, host: str, role: str) -> list[psutil.Process]:
        """All the processes of one server."""
        return self.processes.of(*self.store.node(host) if role == "store" else (host, f"{host}-{role}-1"))

    def disks_of(self, host: str) -> list[Path]:
        others = [Path("servers", f"{host}-{role}-1") for role in (disks.ROLES[1:] if host in HUBS else ["split"])]
        return [self.store.disk(hub) for hub in HUBS if self.store.node(hub)[0] == host] + others

    def sync_file(self, host: str) -> Path:
        """It says how many seconds each of that machine's syncs takes."""
        return Path(f"{host}.sync_s").resolve()

    def depot_of(self, name: str) -> str:
        n = self.names.index(name)
        return DEPOTS[n % 3 - n % 2]

    def start_device(self, name: str, is_twin: bool = False) -> None:
        n, self._starts = self.names.index(name), self._starts + 1
        memory_mb = MEMORY_MB[n % len(MEMORY_MB)] + REAL_MODEL_MB * bool(self.options.model)
        options = [
            *([] if is_twin else self._joining(name)),
            *self.data.feeds[name].options,
            "--state",
            disks.of_device(name),
        ]
        options += ["--not-now", self.data.switch_of(name), "--memory-mb", memory_mb]
        options += ["--mb-a-night", self._caps[name] / 2**20] if name in self._caps else []
        tap = self.tap(name, is_twin, **TROUBLES if n % 3 == 1 else {})
        command = [*self._as_twin(name) * is_twin, *self.tapped, "device", *options]
        self.processes.start(twin_of(name) if is_twin else name, self.depot_of(name), command, tap)

    def give_disk(self, name: str, disk: str) -> None:
        """To a device that has been killed: the "same", an "empty" or its "old" one."""
        if disk != "same":
            disks.replace(disks.of_device(name), disk)
            self.data.feeds[name].give_again()
        restarted = {"t": time.time(), "night": self.operator.night, "event": "injected", "what": "restart"}
        with Path("histories", f"{name}.jsonl").open("a") as history:
            print(json.dumps(restarted | {"disk": disk}), file=history)

    @contextmanager
    def twinned(self, name: str) -> Iterator[None]:
        """Its twin, which has copies of its folders under the same paths, has its name meanwhile.

        The device must end before that, and stay refused. It then takes its name back, by a new token.
        """
        with self.processes.reserve(name):
            with paused(self.processes.of(name)):
                shutil.copytree(disks.of_device(name), disks.of_device(twin_of(name)), symlinks=True)
                self.data.clone(name)
            self.operator.note(cloned=name)
            self.cloned.add(name)
            self.data.write_after_cloning(name, is_twin=False)
            self.start_device(name, is_twin=True)
            self._expect_to_be_fenced(name)
            self.start_device(name)
            self._expect_to_be_fenced(name)
            self._twins_at_work.add(name)
            yield
            with self.processes.reserve(twin_of(name)):
                self._twins_at_work.remove(name)
                self.processes.kill(twin_of(name))
            self._replaced_keys[name].add(_key_on(disks.of_device(name)))
            self.start_device(name)

    def _expect_to_be_fenced(self, name: str) -> None:
        """Any other end, or none, is noted as a crash."""
        wait(lambda: self.processes[name].poll() is not None, FENCED_WITHIN_S)
        self.processes.kill(name)
        if "Another state folder has the name" not in Path("logs", f"{name}.log").read_text().splitlines()[-1]:
            self._note_end(name, self.processes[name].returncode)

    def set_caps(self, caps: dict[str, int]) -> None:
        """In bytes a night. Each device whose cap changes is restarted."""
        before, self._caps = self._caps, caps
        for name in (each for each in self.enrolled if before.get(each) != caps.get(each)):
            with self.restarting(name):
                pass

    def replace_key(self, name: str, loot: Path, *removed: str, disk: str = "same") -> None:
        """Has it join again, without those files of its keys. Its former keys are left in `loot`, under its name."""
        with self.restarting(name, disk):
            if _key_on(disks.of_device(name)):
                shutil.copytree(keys := disks.of_device(name) / "keys", loot / name, dirs_exist_ok=True)
                for file in removed:
                    (keys / file).unlink()

    def enroll_again(self, name: str) -> None:
        """Restarts it with a new token, whatever key it has."""
        with self.restarting(name):
            self._replaced_keys[name].add(_key_on(disks.of_device(name)))

    @property
    def tapped(self) -> list[str]:
        """`fleettune`, with its calls recorded."""
        return [self.devices_python, "-P", str(TAP)]

    def tap(self, name: str, is_twin: bool = False, **chances: float) -> dict[str, str]:
        """The environment for `tapped`."""
        tap = {"run": str(Path.cwd()), "name": name, "state": str(disks.of_device(name)), "chances": chances}
        tap |= {"canary": CANARY, "canary_ids": self.data.tokens_of(" " + CANARY)}
        tap |= {"is_twin": is_twin, "secret_ids": self.data.tokens_of(SECRET) * self.data.has_secrets}
        tap |= {"delay_s": SLOW_DELAY_S if name in self.slow else DELAY_S * self.options.has_links}
        return {"TAP": json.dumps(tap | {"seed": f"{self.options.seed} {name} {self._starts} {self.operator.night}"})}

    def has_seen(self, moment: str) -> bool:
        """Whether any tap has, in this night."""
        return Path("moments", f"{moment}-{self.operator.night}").exists()

    def has_finished(self, *names: str) -> bool:
        """Those devices, or else all."""
        return all(self.has_seen(f"finished-{name}") for name in names or self.enrolled)

    def has_ended_by_itself(self, name: str) -> bool:
        """Of a device that the caller has reserved. One that its tap has killed is started again."""
        if (code := self.processes[name].poll()) == TAP_DIED:
            self._note_end(name, code)
            self.start_device(name)
        return code not in (None, TAP_DIED)

    def keep_old_disks(self) -> None:
        for host in HUBS:
            with paused(self.server(host, "store")):
                disks.keep_copy(self.store.disk(host))
        for name in self.names:
            with paused(self.processes.of(name)):
                disks.keep_copy(disks.of_device(name))

    @contextmanager
    def restarting(self, name: str, disk: str = "same") -> Iterator[None]:
        with self.processes.reserve(name):
            began = time.time()
            self.processes.kill(name)
            yield
            self.give_disk(name, disk)
            self.start_device(name)
            self.operator.note(fault="device_kill", on=[name], t0=began, disk=disk)

    def _as_twin(self, name: str) -> list[str]:
        """The prefix that runs a command with the twin's folders in place of the device's."""
        mounts = [f"mount --bind {Path(part, twin_of(name))} {Path(part, name)}" for part in ("devices", "data")]
        return ["unshare", "--mount", "sh", "-c", " && ".join([*mounts, 'exec "$@"']), "sh"]

    def _init(self) -> None:
        any_labels = () if self.options.old_python else ("coordinator.any_labels=true",)  # earlier releases lack it
        discovery = () if self.options.declares else ("coordinator.discover_tasks=true", *any_labels)
        settings = (*discovery, *self.store.settings, *self.options.settings)
        words = [*(f"--host={host}" for host in HOSTS), *(f"--set={each}" for each in settings)]
        words += [f"--model={self.options.model}"] if self.options.model else []
        assert self.operator.run("init", *words, "--port", FIRST_PORT, "--cores", self.options.cores), (
            "see events.jsonl"
        )
        for host in HOSTS[: -self.options.computing]:
            stores.set_count(host, "split", 0)
        self.store.prepare()
        assert self.operator.run("keys") is not None, "see events.jsonl"
        for disk in [*(d for host in HOSTS for d in self.disks_of(host)), *map(disks.of_device, self.names)]:
            disks.mount(disk)

    def _joining(self, name: str) -> list[str]:
        """A new token, if the disk has no key, or is an old one whose key a later token may have replaced."""
        if _key_on(disks.of_device(name)) not in self._replaced_keys[name]:
            return []
        self._replaced_keys[name].add(_key_on(disks.OLD / name))
        self._latest_tokens.pop(name, None)
        Path("moments", f"joined-{name}").unlink(missing_ok=True)
        self._latest_tokens[name] = token = self.operator.run("enroll", name, tries=30).strip()
        return ["--join", token]

    def _watch(self) -> None:
        """Starts again any device or `fleettune up` that has ended by itself, as systemd would."""
        while not self._is_over:
            for name, token in list(self._latest_tokens.items()):
                if Path("moments", f"joined-{name}").exists():
                    self.used_token = token
            for name in [each for each in (*self.enrolled, *HOSTS) if self.processes[each].poll() is not None]:
                with self.processes.claim(name) as is_free:
                    if is_free and not self._is_over and (code := self.processes[name].poll()) is not None:
                        self._note_end(name, code)
                        self.power_on(name) if name in HOSTS else self.start_device(name)
            for name in list(self._twins_at_work):
                with self.processes.claim(twin_of(name)) as is_free:
                    code = self.processes[twin_of(name)].poll()
                    if is_free and name in self._twins_at_work and code is not None:
                        self._note_end(name, code)
                        self.start_device(name, is_twin=True)
            time.sleep(0.5)

    def _note_end(self, name: str, code: int) -> None:
        fault = "device_died" if code == TAP_DIED else "ended"
        self.operator.note(fault=fault, on=[name], t0=time.time() - 1, code=code)


def _key_on(disk: Path) -> bytes | None:
    with suppress(FileNotFoundError):
        return (disk / "keys" / "certificate.pem").read_bytes()
    return None

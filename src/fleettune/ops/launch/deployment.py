"""The deployment file: which machines there are, what runs on each, and every setting."""

import hashlib
import ipaddress
import math
import re
import socket
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Literal, Self

from pydantic import BaseModel, ConfigDict, Field, field_validator, model_validator

from fleettune.aggregator.settings import Settings as AggregatorSettings
from fleettune.coordinator.settings import Settings as CoordinatorSettings
from fleettune.device.examples.replacing import Replacer, in_regions
from fleettune.device.examples.secret_kinds import KINDS
from fleettune.errors import UserError
from fleettune.model import hub
from fleettune.model.base import SMALL_MODEL, default_limit
from fleettune.model.config import ModelConfig
from fleettune.model.noise import USUAL_DELTA, Guarantee
from fleettune.model.recipe import MOST_EPOCHS, Recipe
from fleettune.model.tokens import SMALL_MODEL_LIMIT
from fleettune.ops.launch.former_keys import with_current_keys
from fleettune.ops.launch.hosts import check_host, is_localhost
from fleettune.ops.launch.reading import read_toml, validated
from fleettune.split.settings import SERVERS_A_GPU
from fleettune.split.settings import Settings as SplitSettings
from fleettune.store.blobs.calls import FOLDER
from fleettune.store.layout import NODES_PER_GROUP
from fleettune.store.settings import Settings as StoreSettings

LOOPBACK = "127.0.0.1"
MOST_SPLIT_SERVERS = 130
"""The most on one machine."""
_FEWEST_FRONT_ENDS, _CORES_A_FRONT_END = 4, 4

_FIRST_PORT = {"store": 0, "coordinator": 30, "aggregator": 40, "split": 60}
"""Above a machine's `port`. Each role has its own range, so that adding a server moves no other."""
_PORTS_EACH = {"store": 3}
_JOIN_PORTS_ABOVE, _MONITORS_ABOVE, PEER_PORTS_ABOVE = 160, 200, 400
"""Above a server's own port."""
_LONGEST_HOST_IN_NAME = 37
"""A server's name, with its role, must fit a certificate's subject and a DNS label."""

SERVER_ROLES = tuple(_FIRST_PORT)

_WIDEST_RANGE = 0, 10**9
_RANGES: dict[str, tuple[float, float]] = {
    "coordinator.window_s": (0, 30 * 86_400),
    "coordinator.idle_call_s": (0.01, 86_400),
    "coordinator.download_mb_s": (0.001, 10**9),
    "coordinator.measure_s": (0, 86_400),
    "recipe.version_rank": (0, 256),
    "recipe.batch": (0, 1024),
    "recipe.epochs": (0, MOST_EPOCHS),
    "recipe.rate": (0, 1000),
    "store.max_gb": (0.01, 10**6),
}
WITH_EPSILON = {
    ("recipe", "batch"): (1, "each example's gradient is bounded alone"),
    ("recipe", "epochs"): (1, "an example may be trained only once"),
    ("coordinator", "held_back"): (0, "devices' votes have no noise (an evaluation set can judge releases)"),
}
"""What `privacy.epsilon` requires, and why. These are then the defaults too."""


@dataclass(frozen=True)
class Server:
    role: str
    name: str
    host: str
    port: int
    cores: int = 1
    """The cores or GPUs that a split server brings to its worker."""
    worker: int = 0
    """Which of its machine's workers that is."""

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def join_port(self) -> int:
        """A coordinator's, for devices that have a token and no certificate yet."""
        return self.port + _JOIN_PORTS_ABOVE

    @property
    def route(self) -> str:
        """Its name as one DNS label, by which a proxy finds it."""
        return re.sub("[^a-z0-9]", "-", self.name.lower())

    @property
    def join_route(self) -> str:
        return f"{self.route}-join"

    @property
    def peer_port(self) -> int:
        """A split server's, for calls from aggregators and other split servers."""
        return self.port + PEER_PORTS_ABOVE

    @property
    def peer_address(self) -> str:
        return f"{self.host}:{self.peer_port}"

    @property
    def monitor_port(self) -> int:
        return self.port + _MONITORS_ABOVE

    @property
    def ports(self) -> int:
        """How many it takes, from `port` up."""
        return _PORTS_EACH.get(self.role, 1)

    @property
    def listen_host(self) -> str:
        """A server that is reached on loopback is not opened to the network."""
        try:
            return self.host if ipaddress.ip_address(self.host).is_loopback else "0.0.0.0"
        except ValueError:
            return LOOPBACK if is_localhost(self.host) else "0.0.0.0"


def _shortened(host: str) -> str:
    if len(host) <= _LONGEST_HOST_IN_NAME:
        return host
    return f"{host[: _LONGEST_HOST_IN_NAME - 9]}-{hashlib.sha256(host.encode()).hexdigest()[:8]}"


def split_servers_for(cores: int, settings: SplitSettings) -> int:
    """Enough that a fault on one leaves others at work, and the same number for each worker."""
    if settings.gpu:
        return min(SERVERS_A_GPU * cores, MOST_SPLIT_SERVERS)
    wanted = max(_FEWEST_FRONT_ENDS, math.ceil(cores / _CORES_A_FRONT_END))
    return min(cores, settings.workers * math.ceil(wanted / settings.workers))


class _Section(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True, use_attribute_docstrings=True, allow_inf_nan=False)


class Machines(_Section):
    hosts: list[str] = Field(min_length=1)
    """Machines that run the same servers, by the names or addresses at which devices and servers reach them."""
    port: int = Field(default=7400, ge=1024, le=64000)
    """Store nodes listen from here up, coordinators from 30 higher, aggregators from 40 and split servers from 60.
    Devices join from 190 higher. Each server has its /metrics and /health 200 above its own port. Other servers
    call a split server 400 above its own."""
    store: int = Field(default=0, ge=0, le=10)
    """Store nodes on each machine. They form groups of three that span machines, and the first holds the ledger."""
    coordinator: int = Field(default=0, ge=0, le=10)
    """Coordinators on each machine. They open rounds, and give devices their turns."""
    aggregator: int = Field(default=0, ge=0, le=20)
    """Aggregators on each machine. They acknowledge updates, and publish versions."""
    split: int = Field(default=0, ge=0, le=MOST_SPLIT_SERVERS)
    """The cores, or GPUs, that compute on each machine. Up to four cores share a split server, and a GPU has four."""
    # Spreads an emulation's devices over machines, for a fleet that one cannot hold. It gains a real deployment
    # nothing, so it is off. Turn it on for machines that `fleettune emulate` may load (journal/many-machines.md).
    emulates_devices: bool = False
    """Whether `fleettune emulate` runs a share of the workload's devices here."""

    def servers(self, role: str, settings: SplitSettings = SplitSettings()) -> list[Server]:  # noqa: B008
        """One from each host in turn, so that a store group spans machines wherever it can."""
        count = split_servers_for(self.split, settings) if role == "split" else getattr(self, role)
        return [
            Server(
                role=role,
                name=f"{role}-{index + 1}" if host == LOOPBACK else f"{_shortened(host)}-{role}-{index + 1}",
                host=host,
                port=self.port + _FIRST_PORT[role] + index * _PORTS_EACH.get(role, 1),
                cores=len(range(index, self.split, count)) if role == "split" else 1,
                worker=index % self.split % settings.workers if role == "split" else 0,
            )
            for index in range(count)
            for host in self.hosts
        ]


class Privacy(_Section):
    # A new deployment has every kind: see `new_settings`. An older file without the key keeps its meaning.
    replace: list[str] = []
    """What devices swap for made-up text before they train: "phone", "email", "card", or regular expressions."""
    # Spares the codes that cannot be phone numbers there. Off, since only you know where your devices work. Give them
    # if your examples have order numbers, postal codes or the like (journal/numbering-plans.md).
    regions: list[str] = []
    """Where the fleet works, such as ["US", "CA"]. "phone" then takes only what may be a phone number there."""
    # Bounds what all adapters together can tell of any one example. Off, since only a task with about a million
    # examples a night learns well through the noise. Set it where you must prove such a bound, once `fleettune plan
    # --epsilon` says that the fleet can afford it (journal/differential-privacy.md).
    epsilon: float | None = Field(default=None, ge=0.01, le=100, strict=True)
    """Differential privacy for each example, such as 4. Less is more private. Only `fleettune rebase` changes it."""
    delta: float = Field(default=USUAL_DELTA, ge=1e-15, le=1e-3)
    """The chance that the bound of epsilon fails. Keep it under one over the number of examples."""

    @property
    def guarantee(self) -> Guarantee | None:
        return Guarantee(self.epsilon, self.delta) if self.epsilon else None

    @property
    def rules(self) -> list[str]:
        """As devices are given them."""
        return in_regions(self.replace, self.regions)

    @field_validator("regions", mode="before")
    @classmethod
    def _as_regions(cls, regions: Any) -> Any:
        return re.findall(r"\w+", regions) if isinstance(regions, str) else regions

    @field_validator("regions")
    @classmethod
    def _are_regions(cls, regions: list[str]) -> list[str]:
        Replacer(in_regions(["phone"], regions))
        return regions

    @field_validator("replace", mode="before")
    @classmethod
    def _as_list(cls, rules: Any) -> Any:
        """A shell leaves phone,email or [phone,email] of a list that was not quoted."""
        if not isinstance(rules, str):
            return rules
        return re.findall(r"[\w-]+", rules) if re.fullmatch(r"\[?[a-z, -]*\]?", rules) else [rules]

    @field_validator("replace")
    @classmethod
    def _are_rules(cls, rules: list[str]) -> list[str]:
        Replacer(rules)
        return rules


def new_settings(machines: list[dict[str, Any]]) -> dict[str, Any]:
    """What a new deployment begins with. Any device can fetch an adapter, so secrets are kept out of them."""
    return {"machines": machines, "privacy": {"replace": list(KINDS)}}


def read_privacy(deployment_file: Path) -> tuple[list[str], Guarantee | None]:
    """Its rules and its guarantee, whatever mistakes its other tables have."""
    privacy = validated(Privacy, read_toml(deployment_file).get("privacy", {}), str(deployment_file))
    return privacy.rules, privacy.guarantee


class Releases(_Section):
    # With "manual", no device gets a version that you have not seen. It gains nothing that can be measured. Off, since
    # devices then learn nothing until you act. Turn it on where a wrong answer is costly (journal/two-decisions.md).
    approval: Literal["automatic", "manual"] = "automatic"
    """With "manual", a version that passes its check reaches devices only when you run `fleettune release`."""


class Deployment(_Section):
    model: Path = SMALL_MODEL
    """A folder, or OWNER/NAME@COMMIT on the Hugging Face Hub, which each machine downloads. By default, the small
    model that ships. Paths are from this file."""
    # Saves copying the file to each device by other means. Off, since it is hundreds of megabytes on each link. Set it
    # if your devices serve with llama.cpp (journal/merged-exports.md).
    model_gguf: Path | None = None
    """A file from `fleettune export-base`, quantized or not, that devices with --gguf download. Each coordinator's
    machine needs a copy."""
    token_limit: int = Field(default=SMALL_MODEL_LIMIT, ge=2, le=2**20)
    """A longer example loses the middle of its prompt. Unless it is set: 1024, or 192 for the small model."""
    ignore_fields: list[str] = []
    """Fields of a line on which no answer depends, such as ["depot"]. A line with any other unknown field waits."""
    authority: Path = Path("authority")
    """The certificate authorities' keys, and the operator's own. They stay with the operator."""
    keys: Path = Path("keys")
    """A folder for each machine, with its servers' keys. Copy to each machine its own, and no other."""
    data: Path = Path("servers")
    """Each server keeps its disk and its log in a folder of its own under this one."""
    # Devices then need one open port. It gains no speed: nights took 21 to 30 s through it, and 23 to 27 s without.
    # Off, since you must run the proxy. Set it if devices cannot reach each server's own port
    # (journal/one-address-and-the-pool.md).
    proxy: str | None = None
    """The one name and port that devices dial, such as "fleet.example.com:443". Unset, they dial each server."""
    # Lets rented machines lend split servers behind a proxy, with no edit to this file. No gain was measured. Off,
    # since a stranger can then have the proxy dial a split server's port anywhere in that network. Set it, narrowly,
    # when you rent machines (journal/one-address-and-the-pool.md).
    pool_network: ipaddress.IPv4Network | None = None
    """Where the proxies may look for the split servers of `fleettune lend`, such as "10.0.8.0/22"."""
    # Sends each night's settings and metrics to your tracker. Off, since it reads the night's ledger once more, in a
    # process of its own. Set it if you keep a record of nights (journal/records.md).
    on_night: str | None = None
    """A shell command that the first coordinator runs after each night. $FLEETTUNE_REPORT is its report.json."""
    machines: list[Machines]
    store: StoreSettings = StoreSettings()
    coordinator: CoordinatorSettings = CoordinatorSettings()
    aggregator: AggregatorSettings = AggregatorSettings()
    split: SplitSettings = SplitSettings()
    recipe: Recipe = Recipe()
    privacy: Privacy = Privacy()
    releases: Releases = Releases()

    @classmethod
    def load(cls, path: Path) -> Self:
        if not path.exists():
            raise UserError(f"There is no {path}: name the deployment file with --cluster, or run `fleettune init`.")
        return cls.of(read_toml(path), path.parent, str(path))

    @classmethod
    def of(cls, settings: dict[str, Any], folder: Path, source: str) -> Self:
        """`source` names the settings in an error, and their paths are relative to `folder`."""
        deployment = validated(cls, with_current_keys(settings), source)
        paths = {name: (folder / path.expanduser()).resolve() for name, path in deployment if isinstance(path, Path)}
        paths |= {"model": deployment.model} if hub.is_name(settings.get("model", ""), folder) else {}
        limit = {} if "token_limit" in settings else {"token_limit": default_limit(paths["model"])}
        return deployment.model_copy(update=paths | limit)

    @classmethod
    def new(cls, settings: dict[str, Any], folder: Path, source: str) -> Self:
        """As `of`, for a deployment that has no store yet. A model's name gets its commit, and the cut a default."""
        deployment = cls.of(settings, folder, source)
        if not deployment.model.is_absolute():
            settings = settings | {"model": hub.name_of(deployment.model_folder)}
        least_cut = ModelConfig.load(deployment.model_folder).least_cut
        settings = settings | {"recipe": {"cut": least_cut} | settings.get("recipe", {})}
        return cls.of(settings, folder, source)

    @cached_property
    def model_folder(self) -> Path:
        """Downloads a model that is named, if this machine lacks it. `of` has made every real path absolute."""
        return self.model if self.model.is_absolute() else hub.download(str(self.model))

    @cached_property
    def servers(self) -> dict[str, Server]:
        groups = (group.servers(role, self.split) for role in SERVER_ROLES for group in self.machines)
        return {server.name: server for group in groups for server in group}

    @cached_property
    def workers(self) -> dict[str, list[Server]]:
        """Each worker's split servers, by `worker_of`."""
        workers: dict[str, list[Server]] = {}
        for server in self.of_role("split"):
            workers.setdefault(self.worker_of(server), []).append(server)
        return workers

    @property
    def split_cores(self) -> int:
        return sum(server.cores for server in self.of_role("split"))

    @property
    def hosts(self) -> list[str]:
        return [host for group in self.machines for host in group.hosts]

    @property
    def store_groups(self) -> list[list[Server]]:
        """No machine has two nodes of one, unless it has more nodes than there are groups."""
        left, groups = self.of_role("store"), list[list[Server]]()
        while left:
            group: list[Server] = []
            for _ in range(NODES_PER_GROUP):
                has, keeps = (Counter(node.host for node in nodes) for nodes in (group, left))
                *_, at = min((has[node.host], -keeps[node.host], at) for at, node in enumerate(left))
                group.append(left.pop(at))
            groups.append(sorted(group, key=self.of_role("store").index))
        return groups

    @property
    def store_addresses(self) -> list[list[str]]:
        return [[node.address for node in group] for group in self.store_groups]

    @property
    def has_store_on_one_machine(self) -> bool:
        return len({node.host for node in self.of_role("store")}) == 1

    def of_role(self, role: str) -> list[Server]:
        return [server for server in self.servers.values() if server.role == role]

    def on(self, host: str) -> list[Server]:
        return [server for server in self.servers.values() if server.host == host]

    def public_address(self, server: Server) -> str:
        """Where devices reach it."""
        return f"{server.route}@{self.proxy}" if self.proxy else server.address

    def join_address(self, coordinator: Server) -> str:
        return f"{coordinator.join_route}@{self.proxy}" if self.proxy else f"{coordinator.host}:{coordinator.join_port}"

    def pool_machine(self, host: str, servers: int) -> Machines:
        return Machines(hosts=[host], port=self.machines[0].port, split=servers)

    def folder(self, server: Server) -> Path:
        return self.data / server.name

    def worker_of(self, server: Server) -> str:
        """A word that the split servers of one worker share with no other, of this deployment or another."""
        return hashlib.sha256(repr((str(self.data), server.host, server.worker)).encode()).hexdigest()[:16]

    def keys_of(self, server: Server) -> Path:
        return self.keys / server.host / server.name

    @property
    def operator_keys(self) -> Path:
        return self.authority / "operator"

    def this_host(self, named: str | None) -> str:
        """The host that was named; else the only one, or the one with this machine's name."""
        guesses: Sequence[str] = self.hosts if len(self.hosts) == 1 else (socket.gethostname(), socket.getfqdn())
        for host in [named] if named else guesses:
            if host in self.hosts:
                return host
        raise UserError(
            f"The deployment file has no host {named or socket.gethostname()!r}: "
            f"say which this machine is, as in --machine {self.hosts[0]}."
        )

    @model_validator(mode="before")
    @classmethod
    def _suits_epsilon(cls, settings: dict[str, Any]) -> dict[str, Any]:
        if not isinstance(privacy := settings.get("privacy"), dict) or privacy.get("epsilon") is None:
            return settings
        needs = []
        for (section, key), (value, why) in WITH_EPSILON.items():
            if isinstance(table := settings.get(section, {}), dict):
                settings = settings | {section: {key: value} | table}
                needs += [f"{section}.{key} = {value}, since {why}"] * (table.get(key, value) != value)
        if needs:
            raise ValueError(f"privacy.epsilon needs {'; and '.join(needs)}")
        return settings

    @model_validator(mode="after")
    def _is_in_range(self) -> Self:
        """Every number is positive, but for `held_back`, which 0 turns off."""
        for section in ("store", "coordinator", "aggregator", "split", "recipe"):
            for name, value in vars(getattr(self, section)).items():
                if type(value) in (int, float) and name != "held_back":
                    least, most = _RANGES.get(setting := f"{section}.{name}", _WIDEST_RANGE)
                    if value <= 0 or not least <= value <= most:
                        limit = (
                            f"at most {most}" if value > most else f"at least {least}" if least else "greater than 0"
                        )
                        raise ValueError(f"{setting} is {value}: make it {limit}")
        return self

    @model_validator(mode="after")
    def _is_whole(self) -> Self:
        if self.proxy is not None and not (
            re.fullmatch(r"[\w.:\[\]-]+:\d{1,5}", self.proxy) and 0 < int(self.proxy.rpartition(":")[2]) < 2**16
        ):
            raise ValueError(f"proxy is {self.proxy!r}: write a name and a port, as in fleet.example.com:443")
        if twice := [host for host, times in Counter(self.hosts).items() if times > 1]:
            raise ValueError(f"the host {twice[0]!r} is listed twice: give it one [[machines]] table")
        for group in self.machines:
            for host in group.hosts:
                check_host(host, has_store=group.store > 0)
        for role in SERVER_ROLES:
            if role != "split" and not self.of_role(role):  # the pool may bring all of those
                raise ValueError(f"no machine runs the role {role}: set {role} to 1 or more under [[machines]]")
        if (count := len(self.of_role("store"))) % NODES_PER_GROUP:
            raise ValueError(f"there are {count} store nodes: give the machines a multiple of {NODES_PER_GROUP} in all")
        if self.store.blobs == FOLDER and not self.has_store_on_one_machine:
            raise ValueError('store.blobs is "folder", and the store is on several machines: write "nodes" or a bucket')
        return self

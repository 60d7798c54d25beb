"""Runs an emulation, from its options to its report. One machine or many follow the same path."""

import asyncio
import hashlib
import logging
import shutil
import signal
from collections.abc import Mapping, Sequence
from contextlib import AsyncExitStack, ExitStack, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import uvloop

from fleettune.errors import UserError, first_of
from fleettune.lab.emulator import log_shipping, sizing
from fleettune.lab.emulator.controller import Controller
from fleettune.lab.emulator.display import Display
from fleettune.lab.emulator.faults.schedule import random_faults
from fleettune.lab.emulator.faults.store_health import StoreHealth
from fleettune.lab.emulator.machine import Machine
from fleettune.lab.emulator.machine_group import MachineGroup, follow
from fleettune.lab.emulator.messages import GATHERING
from fleettune.lab.emulator.results import Results
from fleettune.lab.emulator.share import Share
from fleettune.lab.report.writing import report_run
from fleettune.lab.workloads.spec import Workload
from fleettune.model.base import check_whole
from fleettune.model.gguf import as_setting
from fleettune.ops.launch.deployment import Deployment, new_settings
from fleettune.ops.launch.keys import issue_keys
from fleettune.ops.launch.reading import override, read_toml
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.transcript.export import export_ledger
from fleettune.store.client import Store
from fleettune.store.follower import Ledger
from fleettune.wire.files import replace_file
from fleettune.wire.identity import Authority

_IDLE_CALL_S = 0.5
"""An emulated device calls only once the round is open, so a coordinator that says otherwise is a moment behind."""


@dataclass(frozen=True)
class Options:
    """`fleettune emulate --help` explains them."""

    workload: Path
    out: Path
    model: Path | None = None
    counts: Mapping[str, int | None] = field(default_factory=dict)
    assignments: Sequence[str] = ()
    random_faults: int = 0
    seed: int = 0
    capture: bool = True
    deployment_file: Path | None = None
    machine: str | None = None


def emulate(options: Options) -> Mapping[str, Any] | None:
    """The report; None on a machine that is not the controller."""
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a script's background job inherits it ignored
    logging.basicConfig(format="  warning: %(message)s")
    workload = Workload.read(options.workload)
    drawn = random_faults(options.random_faults, options.seed, workload.nights)
    with ExitStack() as stack:
        share = _lay_out(options, replace(workload, faults=[*workload.faults, *drawn]), stack)
        stack.callback(shutil.rmtree, share.scratch, ignore_errors=True)
        try:
            uvloop.run(_take_part(share, options.capture and (workload.folder / "canaries.txt").exists()))
        except* UserError as errors:
            raise first_of(errors) from None
    share.unfinished.unlink()
    return report_run(share.run) if share.is_controller else None


def _lay_out(options: Options, workload: Workload, stack: ExitStack) -> Share:
    """Everything is checked before anything is written."""
    run = options.out.resolve()
    if options.deployment_file:
        settings, folder = read_toml(options.deployment_file), options.deployment_file.parent
    else:
        port = stack.enter_context(sizing.free_ports())
        settings, folder = new_settings([sizing.one_machine(workload, port, options.counts)]), run
    settings |= {"data": str(run / "servers"), "keys": str(run / "keys")}
    settings.setdefault("coordinator", {}).setdefault("idle_call_s", _IDLE_CALL_S)
    if not workload.declared_tasks:  # no server is told what they are, however small the fleet
        settings["coordinator"].setdefault("discover_tasks", True)
        settings["coordinator"].setdefault("any_labels", True)  # no operator is there to ask
    settings.setdefault("aggregator", {})["ledger_rounds"] = workload.nights + 2  # the audit reads every record
    if options.model:
        settings["model"] = as_setting(options.model, Path.home() / ".cache" / "fleettune")
    override(settings, options.assignments)
    deployment = Deployment.new(settings, folder, str(options.deployment_file or "--set"))
    share = Share(run, workload, deployment, deployment.this_host(options.machine))
    _check(share)

    order = hashlib.sha256(f"{workload}{as_toml(deployment)}".encode())
    is_same_run = share.unfinished.is_file() and share.unfinished.read_bytes() == order.digest()
    may_rejoin = options.deployment_file is not None and is_same_run
    if run.exists() and not may_rejoin and (not run.is_dir() or any(run.iterdir())):
        raise UserError(f"{options.out} is in the way: remove it, or name a new folder.")
    authority = Authority.load(deployment.authority) if options.deployment_file else None
    try:
        share.scratch.mkdir(parents=True, exist_ok=True)
        replace_file(share.unfinished, order.digest())
    except OSError as error:
        raise UserError(
            f"Cannot write {options.out} ({error.strerror}): name a folder that you may write to."
        ) from None
    share.deployment_file.write_text(as_toml(deployment))
    authority = authority or Authority.create(deployment.authority)
    authority.issue("operator", "emulator").save(share.scratch / "keys")
    if not deployment.operator_keys.exists():
        authority.issue("operator", "operator").save(deployment.operator_keys)
    issue_keys(deployment, authority, deployment.on(share.host))
    with suppress(FileExistsError):
        (run / "base").symlink_to(deployment.model_folder, target_is_directory=True)
    return share


def _check(share: Share) -> None:
    check_whole(share.deployment.model_folder)
    if not any(group.emulates_devices for group in share.deployment.machines):
        raise UserError("No machine runs devices: set emulates_devices = true under [[machines]].")
    if share.shard and share.devices and not any(share.workload.data_folder(each).is_dir() for each in share.devices):
        index, count = share.shard
        fix = (
            f"write it with `fleettune workload --shard {index}/{count}`"
            if count > 1
            else "add data/<id>/night-1.jsonl"
        )
        raise UserError(f"{share.workload.folder} has no data for any device of this machine: {fix}.")


async def _take_part(share: Share, capture: bool) -> None:
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, signal.raise_signal, signal.SIGINT)
    display = Display(share.workload)
    display.say(f"Starting {len(share.deployment.on(share.host))} servers and {len(share.devices):,} devices")
    async with Machine.running(share, capture) as machine:
        store = await Store.connect(share.deployment.store_addresses, share.scratch / "keys")
        try:
            await (_control(share, store, machine, display) if share.is_controller else follow(store, machine))
        finally:
            await store.close()


async def _control(share: Share, store: Store, machine: Machine, display: Display) -> None:
    machines, health = MachineGroup(store, machine), StoreHealth(share.deployment, share.scratch / "keys")
    async with AsyncExitStack() as stack:
        stack.push_async_callback(health.close)
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        stack.callback(tasks.create_task(machines.keep_in_touch()).cancel)
        async with Ledger.following(store) as ledger:
            await Controller(share, store, ledger, machines, health, display).run(Results(share))
        await machines.bring_to(GATHERING)
        await log_shipping.gather(store, share.run)
        await export_ledger(store, share.run / "ledger.jsonl")
        await machines.dismiss()

"""Wrappers around a device's link that make it slow, silent or unreliable."""

import json
import math
import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

import numpy as np

from fleettune.lab.emulator.devices.status_table import RESTART_CODE, StatusTable
from fleettune.lab.emulator.messages import Phase, Stage
from fleettune.lab.workloads.spec import DeviceSpec
from fleettune.wire.calls import BACKWARD, CHECK_IN, FORWARD, HAND_IN, Call
from fleettune.wire.link import Link
from fleettune.wire.refusals import Refused, TryAgain
from fleettune.wire.traffic import Traffic

_HANDSHAKE_TRIPS = 2  # TCP, then TLS 1.3


@dataclass
class Setting:
    """What the wrappers know of their device."""

    spec: DeviceSpec
    folder: Path
    status_table: StatusTable
    row: np.void
    night: int = 0
    window_s: float = math.inf
    traffic: Traffic = field(default_factory=Traffic)

    def has_trained(self, share: float | None) -> bool:
        return share is not None and self.row["trained"] >= share * self.row["examples"]

    def wait_for(self, phase: Phase, timeout_s: float | None = None) -> bool:
        return self.status_table.wait(Stage(self.night, phase), timeout_s)

    def stop_for(self, seconds: float | None = None) -> None:
        """The round need not stay open for a device that is away for longer than its window."""
        if seconds is None or seconds >= self.window_s:
            self.row["stopped"] = self.night

    def note(self, what: str, **details: object) -> None:
        self.record("injected", what=what, **details, **self.traffic.report())

    def record(self, event: str, **details: object) -> None:
        with (self.folder / "history.jsonl").open("a") as history:
            history.write(json.dumps({"t": time.time(), "night": self.night, "event": event, **details}) + "\n")


class Wrapper:
    def __init__(self, inner: Link, setting: Setting) -> None:
        self.inner = inner
        self.setting = setting
        self.spec = setting.spec
        self._acted_on = 0

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        raise NotImplementedError

    def hang_up(self, role: str | None = None) -> None:
        self.inner.hang_up(role)

    def first_time_tonight(self) -> bool:
        earlier, self._acted_on = self._acted_on, self.setting.night
        return earlier != self.setting.night


class Counting(Wrapper):
    """Keeps the device's row true, counting an example once however often it is tried."""

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        row, is_for_own_work = self.setting.row, call is CHECK_IN and not request.rehearses
        if is_for_own_work and request.HasField("backlog"):
            left = request.backlog.total - request.backlog.position
            row["examples"] = max(row["examples"], left) if row["trained"] else left
            row["trained"] = row["examples"] - left
        try:
            reply = self.inner.call(address, call, request, timeout_s)
        except Refused:
            if is_for_own_work:
                self.setting.stop_for()
            raise
        if is_for_own_work and reply.HasField("finished"):
            self.setting.stop_for()
        elif is_for_own_work:  # a refusal for want of company may have been lifted
            row["stopped"] = self.setting.night - 1
        elif call is FORWARD and not request.is_repeat:
            row["trained"] = min(row["examples"], row["trained"] + len(request.lengths) - len(request.branches))
        return reply


class Tapped(Wrapper):
    """Hands over a copy of every request, as it is just before encryption."""

    def __init__(self, inner: Link, setting: Setting, copy: Callable[[str, bytes], None]) -> None:
        super().__init__(inner, setting)
        self._copy = copy

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        self._copy(call.name, request.SerializeToString())
        return self.inner.call(address, call, request, timeout_s)


class Slow(Wrapper):
    """Adds the link's delay, and stretches that and the device's computing by its slowdown.

    Computing is taken as CPU time, so that neither a deliberate wait nor a crowded machine is multiplied. Nothing is
    delayed once the night is settled: a real device has all day to fetch its release, and an emulated one seconds.
    """

    def __init__(self, inner: Link, setting: Setting) -> None:
        super().__init__(inner, setting)
        self._connected: dict[str, str] = {}
        self._cpu_s = time.process_time()

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        earlier_s, self._cpu_s = self._cpu_s, time.process_time()
        if self.setting.wait_for(Phase.SETTLED, 0):
            return self.inner.call(address, call, request, timeout_s)
        trips = 1 + _HANDSHAKE_TRIPS * (self._connected.pop(call.role, None) != address)
        link_s = trips * self.spec.rtt_ms / 1000 + self._transfer_s(request)
        time.sleep(self.spec.slowdown * link_s + (self.spec.slowdown - 1) * (self._cpu_s - earlier_s))
        reply = self.inner.call(address, call, request, timeout_s)
        self._connected[call.role] = address
        time.sleep(self.spec.slowdown * self._transfer_s(reply))
        return reply

    def hang_up(self, role: str | None = None) -> None:
        self._connected = {each: address for each, address in self._connected.items() if role not in (each, None)}
        super().hang_up(role)

    def _transfer_s(self, message: Any) -> float:
        return message.ByteSize() * 8 / (self.spec.mbit_s * 1e6) if self.spec.mbit_s else 0.0


class Silent(Wrapper):
    """Freezes between a step's two trips, with its socket open."""

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        if call is BACKWARD and self.setting.has_trained(self.spec.silent_at) and self.first_time_tonight():
            self.setting.note("silent")
            self.setting.stop_for(self.spec.silent_for_s)
            self.setting.wait_for(Phase.SETTLED, self.spec.silent_for_s)
        return self.inner.call(address, call, request, timeout_s)


class Lossy(Wrapper):
    """Every request arrives, but a reply may not: at random, or throughout a one-way cut."""

    def __init__(self, inner: Link, setting: Setting) -> None:
        super().__init__(inner, setting)
        self._random = Random(self.spec.id)
        self._deaf_until = 0.0

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        if call is BACKWARD and self.setting.has_trained(self.spec.deaf_at) and self.first_time_tonight():
            self._deaf_until = time.monotonic() + self.spec.deaf_for_s
        deaf_s = self._deaf_until - time.monotonic()
        if deaf_s <= 0 and self._random.random() >= max(
            self.spec.lost_replies, self.spec.lost_acks * (call is HAND_IN)
        ):
            return self.inner.call(address, call, request, timeout_s)
        with suppress(Refused):
            self.inner.call(address, call, request, timeout_s)
        self.setting.note("lost_reply", call=call.name)
        time.sleep(max(0.0, min(deaf_s, timeout_s)))
        raise TryAgain("the reply was lost")


class Restarting(Wrapper):
    """Ends the process without warning, once a night. The fork server starts it again."""

    def __init__(self, inner: Link, setting: Setting, done_on: int) -> None:
        super().__init__(inner, setting)
        self._acted_on = done_on

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        self._pass({BACKWARD: "step", HAND_IN: "sending"}.get(call))
        reply = self.inner.call(address, call, request, timeout_s)
        self._pass("acknowledged" if call is HAND_IN else None)
        return reply

    def _pass(self, point: str | None) -> None:
        spec = self.spec
        if point == spec.restart_point and self.setting.has_trained(spec.restart_at) and self.first_time_tonight():
            self.setting.note("restart", point=point, disk=spec.restart_disk)
            self.hang_up()
            os._exit(RESTART_CODE)

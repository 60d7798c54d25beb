"""A night's progress as it happens: redrawn in place on a terminal, and a line now and then anywhere else."""

import asyncio
import itertools
import math
from collections import Counter
from collections.abc import Sequence

from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table

from fleettune.lab.emulator.machine_group import MachineGroup
from fleettune.lab.workloads.spec import Fault, Workload
from fleettune.ledger.state import State
from fleettune.store.follower import Ledger

_LOOK_S = 0.1
_LOOKS_A_REDRAW, _LOOKS_A_LINE = 5, 50
_RECENT_UPDATES = 32


class Display:
    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._console = Console(highlight=False, markup=False, soft_wrap=True)
        self._losses: dict[str, float] = {}

    def say(self, text: str) -> None:
        self._console.print(text)

    def say_fault(self, fault: Fault, names: Sequence[str]) -> None:
        point = f" at {fault.point!r}" if fault.point else ""
        length = "for good" if fault.for_s is None else f"for {fault.for_s:g} s"
        part = {"worker": "the worker of ", "engine": "an engine of "}.get(fault.role, "")
        self.say(f"  fault: {fault.action} {part}{', '.join(names)}{point}, {length}")

    async def follow(self, night: int, ledger: Ledger, machines: MachineGroup) -> None:
        """Shows the night's progress until it is cancelled."""
        live = Live(console=self._console, auto_refresh=False, transient=True)
        if self._console.is_terminal:
            live.start()
        try:
            for look in itertools.count(1):
                self._note_losses(ledger.state)
                if live.is_started and look % _LOOKS_A_REDRAW == 0:
                    live.update(self._picture(night, ledger, machines.totals(night)), refresh=True)
                elif look % _LOOKS_A_LINE == 0:
                    self.say(self._line(night, ledger, machines.totals(night)))
                await asyncio.sleep(_LOOK_S)
        finally:
            live.stop()
            self.say(self._line(night, ledger, machines.totals(night)))

    def _note_losses(self, state: State) -> None:
        for name, cluster in state.clusters.items():
            latest = itertools.islice(reversed(cluster.pending.values()), _RECENT_UPDATES)
            recent = [saved.update for saved in latest if saved.update.loss]
            if tokens := sum(update.work.answer_tokens for update in recent):
                self._losses[name] = sum(update.loss * update.work.answer_tokens for update in recent) / tokens

    def _headline(self, night: int, ledger: Ledger, totals: Counter[str]) -> str:
        return (
            f"Night {night} of {self._workload.nights}, {ledger.now() - ledger.state.round.opened_at:.0f} s: "
            f"{totals['trained']:,} of {totals['examples']:,} examples, "
            f"{totals['finished']:,} of {len(self._workload.devices):,} devices done"
        )

    def _line(self, night: int, ledger: Ledger, totals: Counter[str]) -> str:
        losses = ", ".join(f"{name} {loss:.2f}" for name, loss in self._losses.items() if name in ledger.state.centres)
        return self._headline(night, ledger, totals) + (f"; loss {losses}" if losses else "")

    def _picture(self, night: int, ledger: Ledger, totals: Counter[str]) -> Group:
        members = Counter(device.cluster for device in ledger.state.devices.values())
        table = Table("cluster", "devices", "merges", "examples", "loss", box=None)
        for name in ledger.state.centres:
            cluster, loss = ledger.state.clusters[name], self._losses.get(name, math.nan)
            figures = (f"{count:,}" for count in (members[name], cluster.head.generation, cluster.trained))
            table.add_row(name, *figures, "" if math.isnan(loss) else f"{loss:.3f}")
        bar = ProgressBar(max(1, totals["examples"]), totals["trained"], width=60)
        return Group(self._headline(night, ledger, totals), bar, "", table)

"""Takes the fleet through the workload's nights, as an operator would, and calls the faults when they are due."""

import asyncio
import textwrap
from collections.abc import Callable
from contextlib import suppress

from fleettune.errors import UserError
from fleettune.lab.emulator.busy import BusyTime
from fleettune.lab.emulator.display import Display
from fleettune.lab.emulator.faults import schedule
from fleettune.lab.emulator.faults.store_health import StoreHealth
from fleettune.lab.emulator.machine import until
from fleettune.lab.emulator.machine_group import MachineGroup
from fleettune.lab.emulator.messages import Injection, Phase, Stage
from fleettune.lab.emulator.results import Results
from fleettune.lab.emulator.share import Share
from fleettune.ledger import records
from fleettune.ledger.release_records import Release
from fleettune.ledger.secret_rules import in_words, masked_version, questions
from fleettune.ops.operator import tasks
from fleettune.ops.operator.commands.tasks import check_label
from fleettune.store.client import Store
from fleettune.store.context import running
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.presence import Roster

_ROLL_CALL_S = 10.0
_STARTING_S = 120.0
_OVERDUE_S = 300.0
_LOOK_S = 0.02
_ENROLL_AT_ONCE = 5000


class Controller:
    def __init__(
        self, share: Share, store: Store, ledger: Ledger, machines: MachineGroup, health: StoreHealth, display: Display
    ) -> None:
        self._share = share
        self._workload = share.workload
        self._store = store
        self._ledger = ledger
        self._machines = machines
        self._health = health
        self._display = display
        self._rosters: dict[str, Roster] = {}

    async def run(self, results: Results) -> None:
        """Goes on from where the ledger stands, so the controlling machine too may be restarted."""
        state, names = self._ledger.state, [device.id for device in self._workload.devices]
        self._rosters = {role: await Roster.of(self._store, role) for role in ("coordinator", "aggregator", "split")}
        for first in range(0, len(names), _ENROLL_AT_ONCE):
            some = names[first : first + _ENROLL_AT_ONCE]
            await self._insist(records.Enroll(some), lambda: state.devices.keys() >= set(some))  # noqa: B023
        await self._wait_for_machines()
        for path in self._workload.declared_tasks if not state.round.number else ():
            check_label(path.stem)
            await tasks.declare(self._share.deployment, self._store, self._ledger, path.stem, path)
        for night in range(results.nights_recorded + 1, self._workload.nights + 1):
            busy = await self._night(night)
            await results.record(night, self._store, state, self._machines, busy)
        if any(cluster.pending for cluster in state.clusters.values()) or state.round.open:
            await self._merge_what_was_carried(self._workload.nights + 1)

    async def _night(self, night: int) -> BusyTime:
        state, workload = self._ledger.state, self._workload
        await self._machines.tell(injections=())
        await self._machines.bring_to(Stage(night, Phase.PREPARING))
        await self._wait_for_servers()
        opening = records.OpenRound(night, workload.window_s)
        await self._insist(opening, lambda: state.round.number >= night)
        busy = BusyTime((splits := self._rosters["split"]).alive())
        taken = (injection for machine in self._machines.present() for injection in machine.taken)
        before_a_restart = tuple(injection for injection in taken if workload.faults[injection.fault].night == night)
        await self._machines.tell(stage=Stage(night, Phase.OPEN), injections=before_a_restart)
        async with running(
            busy.follow(splits, lambda: self._ledger.now() - state.round.opened_at),
            self._call_faults(night),
            self._close_for_the_silenced(night),
            self._display.follow(night, self._ledger, self._machines),
        ):
            await self._wait_for(lambda: not state.round.open, workload.window_s, "has not closed", "coordinator")
            await self._machines.tell(stage=Stage(night, Phase.CLOSED))
            await self._wait_for(lambda: state.settled, 0, "has no last version", "aggregator")
            await self._machines.tell(stage=Stage(night, Phase.MERGED))
            measure_s = self._share.deployment.coordinator.measure_s
            await self._wait_for(lambda: state.reviewed, measure_s, "has not been reviewed", "coordinator")
        for name in [*state.clusters]:
            await self._keep_rules_for_secrets(name)
        await self._machines.bring_to(Stage(night, Phase.SETTLED))
        return busy

    async def _keep_rules_for_secrets(self, name: str) -> None:
        """Does what `fleettune secrets --keep` does, since an emulation has no operator to ask."""
        cluster = self._ledger.state.clusters[name]
        if cluster.ended or not (asked := questions(cluster)):
            return
        for rule, tally in asked.items():
            self._display.say(f"{name} keeps the rule `{rule}`, which {in_words(tally)}. A real night would wait.")
            await self._insist(records.SecretRuleKept(name, rule), lambda: rule in cluster.kept_rules)  # noqa: B023
        if (version := masked_version(cluster)) and self._share.deployment.releases.approval != "manual":
            await self._insist(Release(name, version), lambda: not masked_version(cluster))

    async def _close_for_the_silenced(self, night: int) -> None:
        """Closes the round once only devices that the emulator has silenced, or has lost, are unfinished."""
        ledger, machines = self._ledger, self._machines

        def at_rest() -> bool:
            return all(machine.stage.night == night and machine.is_at_rest for machine in machines.present())

        while ledger.state.round.open:
            await until(at_rest)
            with suppress(StoreUnavailable):
                if len(machines.present()) < len(self._share.deployment.hosts):
                    await ledger.propose(records.Tick())
                    await asyncio.sleep(_ROLL_CALL_S)  # machines also seem lost when the store has only just come back
                await ledger.propose(records.Tick())
                is_early = ledger.now() < ledger.state.round.last_call  # from then on, the window stops every device
                if is_early and at_rest() and (left := sum(not each.done for each in ledger.state.devices.values())):
                    why = f"only devices that the emulator had silenced were left ({left:,})"
                    if await ledger.propose(records.CloseRound(night, why)) is None:
                        await ledger.save_snapshot()
            await asyncio.sleep(1)

    async def _merge_what_was_carried(self, number: int) -> None:
        state = self._ledger.state
        await self._insist(records.OpenRound(number, 0.0), lambda: state.round.number >= number)
        await self._insist(records.CloseRound(number, "only to merge late updates"), lambda: not state.round.open)
        await self._wait_for(lambda: state.settled, 0, "has no last version", "aggregator")

    async def _call_faults(self, night: int) -> None:
        faults, machines = self._workload.faults, self._machines
        while schedule.due(faults, night, 1.0, machines.directive.injections):
            totals = machines.totals(night)
            for index in schedule.due(
                faults, night, totals["trained"] / max(1, totals["examples"]), machines.directive.injections
            ):
                fault, ailing = faults[index], machines.ailing()
                if fault.role != "store":
                    load = schedule.load_by_server(self._ledger.state)
                else:
                    load, lagging = await self._health.ask()
                    ailing |= lagging if fault.alone else set()
                if names := schedule.victims(fault, self._share.deployment, load, ailing):
                    injections = (Injection(index, name, number) for number, name in enumerate(names))
                    await machines.tell(injections=(*machines.directive.injections, *injections))
                    self._display.say_fault(fault, names)
            await asyncio.sleep(5 * _LOOK_S)

    async def _wait_for_machines(self) -> None:
        """Waits for all machines before the first night. Later, one that does not answer soon may be gone for good."""

        def missing() -> list[str]:
            return sorted({*self._share.deployment.hosts} - {machine.host for machine in self._machines.present()})

        while not await until(lambda: not missing(), _ROLL_CALL_S) and self._ledger.state.round.number == 0:
            self._display.say(f"Waiting for the same command on {textwrap.shorten(', '.join(missing()), 80)}")

    async def _wait_for_servers(self) -> None:
        def missing() -> set[str]:
            heard = {member.name for roster in self._rosters.values() for member in roster.serving()}
            wanted = {server.name for server in self._share.deployment.servers.values() if server.role != "store"}
            return wanted - heard - self._machines.ailing()

        if not await until(lambda: not missing(), _STARTING_S):
            name = min(missing())
            raise UserError(f"{name} has not come up: see its log, in {self._share.deployment.data / name}.")

    async def _wait_for(self, condition: Callable[[], bool], due_s: float, trouble: str, role: str) -> None:
        if not await until(condition, due_s + _OVERDUE_S):
            raise UserError(
                f"Round {self._ledger.state.round.number} {trouble}, {_OVERDUE_S:.0f} s after its time: leave one "
                f"{role} and two store nodes alive, or see the logs in {self._share.deployment.data}."
            )

    async def _insist(self, record: records.AnyRecord, has_landed: Callable[[], bool]) -> None:
        try:
            async with asyncio.timeout(_OVERDUE_S):
                while not has_landed():
                    with suppress(StoreUnavailable):
                        await self._ledger.propose(record)
        except TimeoutError:
            raise UserError(
                f"The store has taken no write for {_OVERDUE_S:.0f} s: leave two of its nodes alive, "
                f"or see the logs in {self._share.deployment.data}."
            ) from None

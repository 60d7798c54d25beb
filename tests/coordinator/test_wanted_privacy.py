"""A stricter [privacy] table holds as soon as it is in a coordinator's file."""

import asyncio
import datetime
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fleettune.coordinator.privacy import WantedPrivacy
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.leader import Leader
from fleettune.coordinator.settings import Settings
from fleettune.errors import UserError
from fleettune.ledger import rules
from fleettune.ledger.records import Coordinating, Envelope, OpenRound, Rebase, Terms, decode, encode
from fleettune.ledger.state import Device, State
from fleettune.model.noise import Guarantee
from fleettune.ops.launch.deployment import Deployment, read_privacy
from fleettune.ops.operator import fleet
from fleettune.ops.operator.new_deployment import found
from fleettune.store.context import Context
from fleettune.wire.seal import Seal
from tests.support.servers import running_servers
from tests.support.site import running_site, until

SEAL = Seal(bytes(32))


def ledger_with(guarantee=None):
    state = State(terms=Terms("model", 8, 1, *guarantee or ()), devices={"a": Device()})

    async def propose(record):
        return rules.apply(state, state.sequence + 1, 0.0, decode(encode(Envelope(record, 0, None))))

    return SimpleNamespace(state=state, propose=propose)


def wanted(file, text, ledger=None, replace=(), guarantee=None, name="k1", seal=SEAL):
    file.write_text(text)
    credentials, read = SimpleNamespace(name=name, role="coordinator"), partial(read_privacy, file)
    context = Context(
        credentials,
        seal,
        *[None] * 7,
        replace=replace,
        guarantee=guarantee,
        read_privacy=read,
        coordinators=("k1", "k2"),
    )
    privacy = WantedPrivacy(context, ledger or ledger_with(guarantee))
    privacy.refresh()
    return privacy


@pytest.mark.parametrize(
    ("assignments", "rules"),
    [
        ([], ["phone", "email", "card"]),
        (["privacy.epsilon=4"], ["phone", "email", "card"]),
        (["privacy.replace=[]"], []),
    ],
)
def test_init_replaces_every_known_kind_of_secret_unless_told_otherwise(tmp_path, assignments, rules):
    found(tmp_path, [], 7400, None, assignments)
    assert Deployment.load(tmp_path / "cluster.toml").privacy.replace == rules


def test_an_older_file_without_the_key_replaces_nothing(tmp_path):
    machines = [{"hosts": ["127.0.0.1"], "store": 3, "coordinator": 1, "aggregator": 1}]
    assert Deployment.of({"machines": machines}, tmp_path, "").privacy.replace == []


@pytest.mark.parametrize(
    ("text", "in_force", "opens"),
    [
        ("", None, True),
        ("[recipe]\nmisspelt = 1", None, True),
        ("[privacy]\nepsilon = 4\ndelta = 1e-8", Guarantee(4, 1e-8), True),
        ("[privacy]", Guarantee(4, 1e-8), True),
        ("[privacy]\nepsilon = 4", None, False),
        ("[privacy]\nepsilon = 2\ndelta = 1e-8", Guarantee(4, 1e-8), False),
        ("[privacy]\nepsilom = 4", None, False),
        ("[privacy]\nepsilon = 4,", None, False),
    ],
)
def test_the_schedule_opens_a_round_only_if_the_files_guarantee_surely_holds(tmp_path, text, in_force, opens):
    assert wanted(tmp_path / "cluster.toml", text, guarantee=in_force).allows_a_round() == opens


async def test_a_coordinator_with_a_stale_file_goes_by_another_even_while_that_is_down(tmp_path):
    edited = '[privacy]\nepsilon = 4\nreplace = ["phone"]'
    await wanted(tmp_path / "other.toml", edited, ledger := ledger_with(), name="k2").record()
    assert b"phone" not in msgspec.msgpack.encode(ledger.state)
    await (privacy := wanted(tmp_path / "cluster.toml", "", ledger, replace=("card",))).record()
    assert (privacy.rules(), privacy.allows_a_round()) == (["card", "phone"], False)
    assert isinstance(await ledger.propose(OpenRound(1, 60)), rules.Rejected)
    assert wanted(tmp_path / "rekeyed.toml", "", ledger, seal=Seal(b"new")).rules() == []
    await wanted(tmp_path / "other.toml", "", ledger, name="k2").record()
    assert (privacy.rules(), privacy.allows_a_round()) == (["card"], True)


async def test_a_removed_coordinators_rule_goes_once_it_is_taken_out_of_the_other_files(tmp_path):
    file, ledger = tmp_path / "cluster.toml", ledger_with()
    for name, own in ("removed", ("phone", "card")), ("k1", ("phone",)):
        await (privacy := wanted(file, "", ledger, own, name=name)).record()
    assert privacy.rules() == ["phone", "card"]
    await (privacy := wanted(file, "", ledger)).record()
    assert privacy.rules() == []


async def test_a_replaced_machine_does_not_take_back_its_successors_epsilon(tmp_path):
    await wanted(tmp_path / "new.toml", "[privacy]\nepsilon = 4", ledger := ledger_with()).record()
    await ledger.propose(Coordinating("k1", 9))
    await wanted(tmp_path / "old.toml", "", ledger).record()
    assert isinstance(await ledger.propose(OpenRound(1, 60)), rules.Rejected)


async def test_a_rebase_that_ends_privacy_overrules_a_coordinator_that_is_down(tmp_path):
    await wanted(tmp_path / "cluster.toml", "[privacy]\nepsilon = 4", ledger := ledger_with(Guarantee(4))).record()
    assert await ledger.propose(Rebase(Terms("model", 8))) is None
    assert await ledger.propose(OpenRound(1, 60)) is None


async def test_open_heeds_another_machines_epsilon_until_that_machine_is_removed(tmp_path, monkeypatch):
    monkeypatch.setattr(fleet, "LOST_AFTER_S", 0)
    machines = [
        {"hosts": ["10.0.0.1"], "store": 3, "coordinator": 1, "aggregator": 1},
        {"hosts": ["10.0.0.2"], "coordinator": 1},
    ]
    settings = {"coordinator": {"discover_tasks": True}}
    both, one = (Deployment.of(settings | {"machines": each}, tmp_path, "") for each in (machines, machines[:1]))
    other = both.of_role("coordinator")[1].name
    await wanted(tmp_path / "other.toml", "[privacy]\nepsilon = 4", ledger := ledger_with(), name=other).record()
    with pytest.raises(UserError, match=f"in the file of {other} are not in force"):
        await fleet.open_round(both, ledger, None)
    assert await fleet.open_round(one, ledger, None) == 1


@pytest.mark.parametrize("role", ["coordinator", "aggregator", "split"])
async def test_no_scheduled_round_opens_after_a_server_has_refused_to_start_for_its_new_epsilon(
    tmp_path, role, monkeypatch
):
    monkeypatch.setattr("tests.support.servers.Context", partial(Context, coordinator_here="edited"))
    async with running_servers(tmp_path) as servers:
        state, first = servers.ledger.state, await servers.start("coordinator", "first")
        await servers.until(lambda: first.vitals.member)
        servers.guarantee = Guarantee(4, 1e-8)
        await servers.start(role, "edited")
        await asyncio.gather(servers.tasks.pop("edited"), return_exceptions=True)
        first.stopping.set()
        await servers.tasks["first"]
        servers.guarantee, due = None, datetime.datetime.now() - datetime.timedelta(minutes=1)
        vitals = (await servers.start("coordinator", "stale", opens_at=due.time())).vitals
        await servers.until(lambda: state.round.number or (vitals.member and vitals.member.why_not_open))
        await servers.ledger.propose(OpenRound(1, 60))
    assert not state.round.number


async def test_the_leader_opens_a_due_round_only_once_privacy_allows(monkeypatch):
    monkeypatch.setattr(Leader, "leads", lambda _: True)
    answers, ledger = (
        [True, False, False],
        Mock(state=State(), now=lambda: 0.0, latest=AsyncMock(), propose=AsyncMock(side_effect=EOFError)),
    )
    settings = Settings(opens_at=(datetime.datetime.now() - datetime.timedelta(minutes=1)).time())
    with pytest.raises(EOFError):
        await Leader("k1", Mock(ledger=ledger, census=FleetCensus()), settings, answers.pop).keep_time()
    assert isinstance(ledger.propose.call_args.args[0], OpenRound) and not answers


def test_running_servers_heed_a_new_epsilon_and_a_new_rule_with_no_restart(tmp_path):
    with running_site(tmp_path, "recipe.batch=1", "recipe.epochs=1") as site:
        site.edit("# epsilon =", "epsilon = 4")
        site.edit('"card"]', '"card", "(?:ACME)"]')
        site.write("a/day.jsonl", 20)
        site.write("a/day.jsonl", [("Who delivers for ACME?", "Anna")])
        site.device("a")
        until(lambda: "No scheduled round will open" in site.run("status"), 60)
        site.edit("epsilon = 4", "")
        site.run("open")
        until(lambda: site.history("a", "read"))
        assert site.history("a", "read")[0]["replaced"] == 1


async def test_a_running_coordinator_records_its_edited_file(tmp_path, monkeypatch):
    file = [(), None]
    monkeypatch.setattr("tests.support.servers.Context", partial(Context, read_privacy=lambda: file))
    async with running_servers(tmp_path) as servers:
        first = await servers.start("coordinator", "first")
        await servers.until(lambda: first.vitals.member)
        file[:] = ("phone",), Guarantee(4, 1e-8)
        await asyncio.wait_for(servers.until(lambda: servers.ledger.state.wishes), 20)

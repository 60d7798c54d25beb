"""A stricter [privacy] table holds as soon as it is in a coordinator's file."""

import datetime
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.privacy import WantedPrivacy
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.leader import Leader
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import OpenRound
from fleettune.ledger.state import State
from fleettune.model.noise import Guarantee
from fleettune.ops.launch.deployment import Deployment, read_privacy
from fleettune.ops.operator.new_deployment import found
from fleettune.store.presence import Member
from tests.support.site import running_site, until


def wanted(file, text, others=(), replace=(), guarantee=None):
    file.write_text(text)
    context = SimpleNamespace(name="k1", replace=replace, guarantee=guarantee, read_privacy=partial(read_privacy, file))
    privacy = WantedPrivacy(context, SimpleNamespace(alive=lambda: others))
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


def test_a_coordinator_with_a_stale_file_goes_by_another_even_while_that_is_down(tmp_path):
    others = [Member("coordinator", "k2", "", 1, replace=["phone"], awaits_rebase=True)]
    privacy = wanted(tmp_path / "cluster.toml", "", others, replace=("card",))
    others.clear()
    assert (privacy.rules(), privacy.allows_a_round()) == (["card", "phone"], False)
    others.append(Member("coordinator", "k2", "", 2))
    assert (privacy.rules(), privacy.allows_a_round()) == (["card"], True)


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
        site.device("a")
        until(lambda: "No scheduled round will open" in site.run("status"), 60)
        site.edit("epsilon = 4", "")
        site.run("open")
        until(lambda: site.history("a", "read"))
        assert "(?:ACME)" in (tmp_path / "a/.fleettune/notes.json").read_text()

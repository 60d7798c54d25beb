"""An operator's commands beside a restore, a long delay, and the sweep."""

import asyncio
import json
import os
from copy import deepcopy
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from click.testing import CliRunner

from fleettune.aggregator.sweep import garbage
from fleettune.coordinator.settings import Settings
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.state import Version
from fleettune.ops.operator import fleet, rollbacks, session, versions
from fleettune.ops.operator.commands.adapters import rollback
from fleettune.ops.operator.commands.retraining import retrain
from fleettune.ops.operator.commands.tasks import retire
from fleettune.ops.operator.notes import drop_void_advances
from fleettune.ops.operator.retirements import note_retirements, retirements_since
from fleettune.ops.operator.rollbacks import rollbacks_since
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.progress import progress
from fleettune.store.errors import StoreUnavailable
from fleettune.wire.fingerprint import WIDTH, encode_centre
from tests.support.set_aside import Fleet
from tests.support.states import Script

GOOD, BAD = Version(1, 1, "version-c1.1.good"), Version(2, 2, "version-c1.2.bad")


def with_a_bad_release() -> Script:
    cluster = (script := Script()).state.clusters["c1"]
    cluster.head = cluster.released = BAD
    cluster.kept = {-1: GOOD, 0: BAD}
    return script


def test_a_restore_keeps_a_rollback_that_came_after_its_backup(tmp_path):
    live, deployment = with_a_bad_release(), SimpleNamespace(authority=tmp_path)
    restored = deepcopy(live)
    live.write(r.Rollback("c1", GOOD.number))
    rollbacks.note(deployment, "c1", GOOD.weights).add(live.state)
    assert rollbacks_since(deployment, live.state) == []

    restored.write(r.Restored(1, rollbacks=rollbacks_since(deployment, restored.state)))
    cluster = restored.state.clusters["c1"]
    assert cluster.head.weights == cluster.released.weights == GOOD.weights


@pytest.mark.parametrize("goes_past_monday", [False, True])
@pytest.mark.parametrize("held_nights", [0, 1])
def test_a_rollback_in_another_history_holds_only_if_the_backup_has_work_that_it_set_aside(
    tmp_path, goes_past_monday, held_nights
):
    tuesday, deployment = Fleet(), SimpleNamespace(authority=tmp_path)
    tuesday.night(8), tuesday.judge("released")
    for _ in range(held_nights):
        tuesday.night(8), tuesday.judge("held")
    other, target = deepcopy(tuesday), tuesday.good if goes_past_monday else tuesday.cluster.released
    tuesday.night(8), tuesday.judge("released")
    other.propose(r.Restored(1))
    other.night(8), other.judge("released")
    other.propose(r.Rollback("c1", target.number))
    rollbacks.note(deployment, "c1", target.weights).add(other.state)
    assert rollbacks_since(deployment, tuesday.state) == [r.Rollback("c1", target.number)] * goes_past_monday
    assert len(json.loads((tmp_path / "rollbacks.jsonl").read_text())) == 6  # as 0.2.0 reads it


async def test_a_revocation_is_synced_with_its_folder_before_the_ledger_hears_of_it(tmp_path, monkeypatch):
    synced, ledger = [], Mock(state=Script("eve").state, propose=AsyncMock(side_effect=StoreUnavailable))
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(Path(f"/proc/self/fd/{descriptor}").resolve()))
    with pytest.raises(StoreUnavailable):
        await fleet.revoke(deployment := SimpleNamespace(authority=tmp_path), ledger, "eve")
    assert synced[:2] == [tmp_path / "revoked.txt", tmp_path] and fleet.ever_revoked(deployment) == ["eve"]
    with (tmp_path / "revoked.txt").open("a") as file:
        file.write("mallory\n")  # as 0.2.0 writes it
    assert fleet.ever_revoked(deployment) == ["eve", "mallory"]


@pytest.mark.parametrize("full", ["revoked.txt", "revoked-keys.jsonl"])
async def test_a_device_is_revoked_though_that_cannot_be_noted(tmp_path, full):
    async def propose(record):
        return rules.apply(live.state, live.state.sequence + 1, 0.0, r.Envelope(record, 0, 0.0))

    (tmp_path / full).mkdir()
    ledger = Mock(state=(live := Script("eve")).state, propose=propose)
    with pytest.raises(UserError, match=f"It is done, but .*{full} cannot be written"):
        await fleet.revoke(SimpleNamespace(authority=tmp_path), ledger, "eve")
    assert live.state.devices["eve"].revoked


def test_a_rollback_goes_on_from_its_descendants_though_it_cannot_be_noted(tmp_path, monkeypatch):
    async def propose(record, _nonce):
        live.propose(record)

    live, deployment = Fleet(), SimpleNamespace(authority=tmp_path / "missing")
    live.night(8), live.judge("released")
    child = live.state.clusters[live.found("c1")]
    ledger = SimpleNamespace(state=live.state, propose=propose, now=lambda: 0.0)
    monkeypatch.setattr(session, "on_ledger", lambda _, work: asyncio.run(work(deployment, None, ledger)))
    monkeypatch.setattr(versions, "check_is_stored", AsyncMock())
    result = CliRunner().invoke(rollback, ["c1", str(live.good.number), "--descendants", "withdraw"])
    assert "It is done, but" in f"{result.output}{result.exception}"
    assert (live.cluster.released.weights, child.head.weights) == (live.good.weights, "")


FOUNDS_C3 = r.Regroup(1, {}, [r.NewCluster(b"3", None)], "")


@pytest.mark.parametrize(
    ("since", "centres"),
    [
        ([r.Retire("c1", "", "c2")], {"c2": [b"2", b"1"]}),
        ([r.Retire("c1", "", "c2"), r.Declare(2, "back", b"1", "c1")], {"c1": [b"1"], "c2": [b"2"]}),
        ([r.Retire("c1", "", "c2"), r.Declare(2, "anew", b"3", None, like=["c1"])], {"c2": [b"2"]}),
        ([FOUNDS_C3, r.Retire("c1", "", "c3")], {"c2": [b"2"]}),
    ],
    ids=["retired", "brought back", "its work has a new cluster", "its heir is not in the backup"],
)
def test_a_restore_keeps_a_retirement_and_gives_its_devices_to_no_other_heir(tmp_path, since, centres):
    live, deployment = Script(), SimpleNamespace(authority=tmp_path)
    restored = deepcopy(live)
    for record in since:
        live.write(record)
        note_retirements(deployment, live.state)
    restored.write(r.Restored(1, retirements=retirements_since(deployment, restored.state)))
    assert restored.state.centres == centres


@pytest.mark.parametrize("is_given_again", [True, False])
def test_a_restore_keeps_a_retirement_that_was_killed_after_its_record(tmp_path, monkeypatch, is_given_again):
    live, deployment = Script(), SimpleNamespace(authority=tmp_path, coordinator=Settings())
    for at, cluster in enumerate(live.state.clusters.values()):
        cluster.centres = [encode_centre(np.full(WIDTH, at / 100))]
    backup = deepcopy(live.state)

    async def propose(record, nonce):
        if verdict := rules.apply(live.state, live.state.sequence + 1, 0.0, r.Envelope(record, nonce, 0.0)):
            return verdict
        monkeypatch.setattr("fleettune.ops.operator.notes.add_note", Mock(side_effect=KeyboardInterrupt))

    if is_given_again:  # which must do without an advance note
        monkeypatch.setattr("fleettune.ops.operator.notes.replace_file", Mock(side_effect=OSError))
    for _ in range(1 + is_given_again):
        ledger = SimpleNamespace(state=live.state, propose=propose, now=lambda: 0.0)
        monkeypatch.setattr(session, "on_ledger", lambda _, work, on=ledger: asyncio.run(work(deployment, None, on)))
        assert CliRunner().invoke(retire, ["c1", "--into", "c2"]).exit_code and live.state.clusters["c1"].ended
        monkeypatch.undo()
    assert [(each.cluster, each.nearest) for each in retirements_since(deployment, backup)] == [("c1", "c2")]


async def interrupted_rollback(deployment, live: Script, lands: bool) -> None:
    async def propose(record, nonce):
        if lands:
            rules.apply(live.state, live.state.sequence + 1, 0.0, r.Envelope(record, nonce, 0.0))
        raise StoreUnavailable

    ledger = SimpleNamespace(state=live.state, propose=propose, now=lambda: 0.0)
    with pytest.raises(StoreUnavailable):
        await session.enact(ledger, r.Rollback("c1", GOOD.number), "", rollbacks.note(deployment, "c1", GOOD.weights))


async def test_so_it_does_a_rollback_however_much_later(tmp_path):
    live, deployment = with_a_bad_release(), SimpleNamespace(authority=tmp_path)
    backup = deepcopy(live.state)
    await interrupted_rollback(deployment, live, lands=True)
    assert rollbacks_since(deployment, live.state) == []
    for hour in 1, 2:
        live.write(r.Tick(), at=hour * 3600.0)
        drop_void_advances(tmp_path, live.state)
        rules.apply(live.state, live.state.sequence + 1, 0.0, r.Envelope(r.NameCluster("c2", "chat"), hour, None))
    assert rollbacks_since(deployment, backup) == [r.Rollback("c1", GOOD.number)]


async def test_one_that_never_landed_is_forgotten_once_it_no_longer_can(tmp_path):
    live, deployment = with_a_bad_release(), SimpleNamespace(authority=tmp_path)
    backup = deepcopy(live.state)
    await interrupted_rollback(deployment, live, lands=False)
    for at, is_kept in (rules.COMMAND_LASTS_S - 1, True), (rules.COMMAND_LASTS_S + 1, False):
        live.write(r.Tick(), at=at)
        drop_void_advances(tmp_path, live.state)
        assert bool(rollbacks_since(deployment, backup)) == is_kept


async def test_a_command_that_is_refused_at_the_last_moment_leaves_no_note(tmp_path):
    refusal, deployment = AsyncMock(return_value=rules.Rejected("no")), SimpleNamespace(authority=tmp_path)
    ledger = SimpleNamespace(state=with_a_bad_release().state, propose=refusal, now=lambda: 0.0)
    with pytest.raises(UserError):
        await session.enact(ledger, r.Rollback("c1", GOOD.number), "", rollbacks.note(deployment, "c1", GOOD.weights))
    assert not list(tmp_path.iterdir())


def test_a_restore_retires_no_namesake_from_another_history(tmp_path):
    one, other, deployment = Script().state, Script().state, SimpleNamespace(authority=tmp_path)
    for state, store_time in (one, 1.0), (other, 2.0):
        rules.apply(state, state.sequence + 1, store_time, r.Envelope(FOUNDS_C3, 0, 0.0))
    rules.apply(other, other.sequence + 1, 3.0, r.Envelope(r.Retire("c3", ""), 0, 0.0))
    note_retirements(deployment, other)
    assert retirements_since(deployment, one) == []


def test_a_copy_of_a_command_that_lands_after_the_store_has_forgotten_it_does_nothing():
    script, rollback = with_a_bad_release(), r.Rollback("c1", GOOD.number)
    script.write(rollback, at=1.0)
    script.write(r.Rollback("c1", BAD.number), at=15 * 60 + 1)
    verdict = rules.apply(script.state, script.state.sequence + 1, 0.0, r.Envelope(rollback, 0, 1.0))
    assert isinstance(verdict, rules.Rejected) and script.state.clusters["c1"].released.weights == BAD.weights


def test_nor_does_one_that_lands_after_an_outage_in_which_the_ledgers_clock_stood_still():
    state = with_a_bad_release().state

    def land(record: r.AnyRecord, nonce: int, store_time: float, at: float = 1.0) -> rules.Verdict:
        return rules.apply(state, state.sequence + 1, store_time, r.Envelope(record, nonce, at))

    assert land(rollback := r.Rollback("c1", GOOD.number), 7, 1.0) is None
    assert land(r.Rollback("c1", BAD.number), 8, 2.0) is None
    assert (
        isinstance(land(rollback, 7, 3600.0), rules.Rejected) and state.clusters["c1"].released.weights == BAD.weights
    )
    land(r.NameCluster("c1", "later"), 9, 7200.0, at=3600.0)
    assert list(state.commands) == [9]


def test_an_evaluation_set_that_is_no_longer_used_is_deleted():
    script, (dropped, used, on_its_way) = Script(), ("evaluation.1.a", "evaluation.1.b", "evaluation.2.c")
    script.write(r.EvaluationSet("c1", used))
    script.state.round.number = 3
    assert garbage(script.state, [dropped, used, on_its_way]) == [dropped]


@pytest.mark.parametrize("is_from_before", [True, False])
def test_a_restore_keeps_no_rollback_that_a_later_one_took_back(tmp_path, is_from_before):
    live, deployment = with_a_bad_release(), SimpleNamespace(authority=tmp_path)
    backup = deepcopy(live.state)

    def roll_back(target: Version) -> None:
        live.write(r.Rollback("c1", target.number))
        rollbacks.note(deployment, "c1", target.weights).add(live.state)

    roll_back(GOOD)
    later = Version(live.state.number + (-1 if is_from_before else 1), 3, "version-c1.3.later")
    live.state.clusters["c1"].kept[1] = later
    roll_back(later)
    assert rollbacks_since(deployment, backup) == ([] if is_from_before else [r.Rollback("c1", GOOD.number)])


def roll_back(fleet: Fleet, deployment, target: Version) -> None:
    note = rollbacks.note(deployment, "c1", target.weights)
    fleet.propose(
        r.Rollback("c1", next(each.number for each in fleet.cluster.versions if each.weights == target.weights))
    )
    note.add(fleet.state)


def released_night(fleet: Fleet) -> Version:
    fleet.night(8), fleet.judge("released")
    return fleet.cluster.released


@pytest.mark.parametrize("seed", range(200))
def test_a_restored_release_builds_only_on_nights_that_the_live_one_does(tmp_path, seed):
    fleet, deployment, dice = Fleet(), SimpleNamespace(authority=tmp_path), Random(seed)
    made, behind, backups = [fleet.good], {fleet.good.weights: {fleet.good.weights}}, []
    for _ in range(8):
        if len(made) < 4 and dice.random() < 0.5:
            parent = fleet.cluster.head.weights
            made.append(released_night(fleet))
            behind[made[-1].weights] = {made[-1].weights, *behind[parent]}
        else:
            roll_back(fleet, deployment, dice.choice(made))
        backups.append(deepcopy(fleet))
    for backup in backups:
        backup.propose(r.Restored(1, rollbacks=rollbacks_since(deployment, backup.state)))
        assert backup.cluster.released.weights in behind[fleet.cluster.released.weights]


def test_a_rollback_does_not_bear_on_a_held_night_that_another_history_has_released(tmp_path):
    wednesday, deployment = Fleet(), SimpleNamespace(authority=tmp_path)
    wednesday.night(8), wednesday.judge("held")
    other = deepcopy(wednesday)
    wednesday.propose(r.Release("c1", wednesday.cluster.reviews[-1].version))
    released_night(wednesday)
    other.propose(r.Restored(1))
    released_night(other), roll_back(other, deployment, other.good)
    assert rollbacks_since(deployment, wednesday.state) == []


def test_the_legs_that_a_restore_leaves_out_are_those_that_the_latest_rollback_left_set_aside(tmp_path):
    fleet, deployment = Fleet(), SimpleNamespace(authority=tmp_path)
    backup, tuesday = deepcopy(fleet.state), released_night(fleet)
    roll_back(fleet, deployment, fleet.good)
    assert [each.is_back for each in rollbacks.set_aside_since(deployment, backup)] == [False]
    roll_back(fleet, deployment, tuesday)
    assert [each.is_back for each in rollbacks.set_aside_since(deployment, backup)] == [True]


def test_a_restore_and_a_late_rebase_both_know_that_a_held_night_was_released(tmp_path):
    fleet, deployment = Fleet(), SimpleNamespace(authority=tmp_path)
    backup = deepcopy(fleet)
    fleet.night(8), fleet.judge("held")
    release = r.Release("c1", fleet.cluster.reviews[-1].version)
    note = rollbacks.note_of_release(deployment, fleet.state, release)
    fleet.propose(release), note.add(fleet.state)
    for _ in range(2 * rules.KEPT_ROUNDS):
        released_night(fleet)
    assert rollbacks_since(deployment, backup.state) == []
    backup.propose(r.Restored(1, set_aside=rollbacks.set_aside_since(deployment, backup.state)))
    assert fleet.state.left_out == backup.state.left_out and [each.is_back for each in fleet.state.left_out] == [True]


def test_a_rebase_leaves_out_a_night_however_long_ago_it_was_rolled_back(tmp_path):
    fleet, deployment = Fleet(), SimpleNamespace(authority=tmp_path)
    backup = deepcopy(fleet.state)
    released_night(fleet), roll_back(fleet, deployment, fleet.good)
    for _ in range(2 * rules.KEPT_ROUNDS):
        released_night(fleet)
    assert fleet.state.left_out == rollbacks.set_aside_since(deployment, backup) != []


@pytest.mark.parametrize("outcome", ["held", "passed", "unmeasured"])
def test_a_lost_release_is_not_replaced_by_a_version_that_was_only_on_trial(outcome):
    monday = released_night(fleet := Fleet())
    fleet.night(8), fleet.judge(outcome)
    fleet.propose(r.Release("c1", fleet.cluster.reviews[-1].version, 0.05))
    assert fleet.cluster.trial
    fleet.propose(r.Restored(1, missing=[released_night(fleet).weights]))
    assert fleet.cluster.released.weights == monday.weights


def test_a_rollback_whose_command_was_killed_has_noted_the_legs_that_it_set_aside(tmp_path):
    fleet, deployment = Fleet(), SimpleNamespace(authority=tmp_path)
    backup, _ = deepcopy(fleet.state), released_night(fleet)
    command = r.Envelope(r.Rollback("c1", fleet.good.number), 1, None)
    rollbacks.note(deployment, "c1", fleet.good.weights).add_in_advance(fleet.state, command)
    assert len(rollbacks.set_aside_since(deployment, backup)) == 1


def test_a_restore_leaves_out_what_an_earlier_releases_rollbacks_had_set_aside(tmp_path):
    def left_out(target) -> list[bool]:
        roll_back(fleet, deployment, target)
        (tmp_path / "rollback-stints.jsonl").unlink()
        ranges = [range(each.start, each.stop) for each in rollbacks.set_aside_since(deployment, backup)]
        return [any(leg in each for each in ranges) for leg in legs]

    def night():
        legs.append(fleet.night(8)[0].number), fleet.judge("released")
        return fleet.cluster.released

    fleet, deployment, legs = Fleet(), SimpleNamespace(authority=tmp_path), []
    backup, tuesday, wednesday = deepcopy(fleet.state), night(), night()
    assert left_out(tuesday) == [False, True]
    night()
    assert left_out(wednesday) == [False, False, True]


def test_retrain_and_status_both_call_a_round_from_before_the_first_upgrade_too_old(monkeypatch):
    released_night(fleet := Fleet())
    fleet.state.upgraded_in = 2
    released_night(fleet), fleet.propose(r.Rollback("c1", fleet.good.number))
    assert progress(Digest(fleet.state), fleet.now, 1).clusters[0].retrain_lapses == {2: 2, 3: 3 + rules.KEPT_ROUNDS}

    async def propose(record):
        return rules.apply(fleet.state, fleet.state.sequence + 1, 0.0, r.Envelope(record, 0, None))

    ledger = SimpleNamespace(state=fleet.state, propose=propose)
    monkeypatch.setattr(session, "on_ledger", lambda _, work: asyncio.run(work(None, None, ledger)))
    done = CliRunner().invoke(retrain, ["c1"])
    assert not done.exit_code and "Rounds up to 2 are too old" in done.output
    assert [each.round for each in fleet.state.retrains.values()] == [3]


@pytest.mark.parametrize("upgraded_in", [0, 2, 3])
def test_a_rollback_advises_retraining_only_for_rounds_that_can_be_ordered(monkeypatch, upgraded_in):
    released_night(fleet := Fleet()), released_night(fleet)
    fleet.state.upgraded_in = upgraded_in
    monkeypatch.setattr(session, "on_ledger", lambda _, work: asyncio.run(work(None, None, fleet)))
    monkeypatch.setattr(session, "enact", AsyncMock(side_effect=lambda _, record, *rest: fleet.propose(record)))
    monkeypatch.setattr(versions, "check_is_stored", AsyncMock())
    monkeypatch.setattr(rollbacks, "note", Mock())
    said = CliRunner().invoke(rollback, ["c1", str(fleet.good.number)], catch_exceptions=False).output
    assert ("`fleettune retrain c1`" in said) == (upgraded_in < 3)
    assert (f"Rounds up to {upgraded_in} are too old" in said) == (upgraded_in > 0)

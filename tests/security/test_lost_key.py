"""A key stops working once another has joined under its name."""

import asyncio
from types import SimpleNamespace

import pytest

from fleettune.device.joining import join
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ops.operator.lost_keys import in_doubt, note_new_token
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import read_token
from fleettune.wire.refusals import Reason, Refused
from tests.support.light import Light, check_in
from tests.support.site import restore, running_site
from tests.support.states import Script


def test_the_lost_key_gets_no_ticket_saves_nothing_and_cannot_join_again(tmp_path):
    with running_site(tmp_path) as site:
        token = read_token(site.run("enroll", "van"))
        lost = Light(join(token, tmp_path / "lost"), token.coordinators[0])
        site.run("open")

        async def night() -> None:
            leg = await lost.get_ticket(check_in())
            update = leg.update(await leg.train())
            new = Light(join(read_token(site.run("enroll", "van")), tmp_path / "new"), token.coordinators[0])
            with pytest.raises(Refused):
                await leg.hand_in(update)
            with pytest.raises(Refused) as refusal:
                await lost.get_ticket(check_in())
            assert refusal.value.reason == Reason.NOT_ENROLLED
            with pytest.raises(UserError, match="enrolled again"):
                join(token, tmp_path / "lost")
            leg = await new.get_ticket(check_in())
            await leg.hand_in(leg.update(await leg.train()))

            old_disk = Light(join(read_token(site.run("enroll", "van")), tmp_path / "lost"), token.coordinators[0])
            await old_disk.call(old_disk.coordinator, calls.HELLO, pb.HelloRequest())
            with pytest.raises(Refused) as refusal:
                await lost.call(lost.coordinator, calls.HELLO, pb.HelloRequest())
            assert refusal.value.reason == Reason.NOT_ENROLLED

        asyncio.run(night())


def test_a_change_of_the_base_model_does_not_bring_it_back():
    script = Script()
    for key in "lost", "new":
        script.write(r.Invite(key, "van", False, 1, 1000))
        script.write(r.Join(key, "van", key))
    script.write(r.CloseRound(1, ""))
    script.write(r.Rebase(r.Terms("another", 32)))
    assert [script.state.devices["van"].is_shut_out(key) for key in ("lost", "new")] == [True, False]


def test_nor_does_a_restore_of_a_backup_from_before_the_keys_were_replaced(tmp_path):
    async def refusal(device: Light) -> Reason | None:
        try:
            await device.call(device.coordinator, calls.HELLO, pb.HelloRequest())
        except Refused as refused:
            return refused.reason
        return None

    def enroll(name: str, folder: str) -> Light:
        token = read_token(site.run("enroll", name))
        return Light(join(token, tmp_path / folder), token.coordinators[0])

    with running_site(tmp_path) as site:
        devices = {"lost": enroll("van", "lost"), "other": enroll("box", "other")}
        site.run("backup", "backup")
        devices["lost too"], _ = enroll("van", "lost too"), enroll("van", "new")
        report = restore(site, "backup")
        refusals = {name: asyncio.run(refusal(device)) for name, device in devices.items()}
        assert refusals == {"lost": Reason.NOT_ENROLLED, "lost too": Reason.NOT_ENROLLED, "other": None}
        assert report["enroll_again"] == ["van"] and asyncio.run(refusal(enroll("van", "new"))) is None


def test_a_restore_doubts_a_key_only_while_a_token_waits_to_replace_it(tmp_path):
    script, deployment = Script(), SimpleNamespace(authority=tmp_path)

    def enroll(token: str) -> None:
        script.write(r.Invite(token, "van", False, 1, 1000))
        note_new_token(deployment, script.state, "van")

    enroll("first"), script.write(r.Join("first", "van", "lost"))
    enroll("mislaid"), enroll("third")
    assert in_doubt(deployment, script.state) == ["van"]
    script.write(r.Join("third", "van", "new"))
    assert in_doubt(deployment, script.state) == ["van"]
    script.write(r.Join("mislaid", "van", "newer"))
    assert in_doubt(deployment, script.state) == []


def test_a_restore_doubts_a_key_whose_spare_token_was_made_before_it_joined(tmp_path):
    script, deployment = Script(), SimpleNamespace(authority=tmp_path)
    for token in ("first", "spare"):
        script.write(r.Invite(token, "van", False, 1, 1000))
        note_new_token(deployment, script.state, "van")
    assert in_doubt(deployment, script.state) == []
    script.write(r.Join("first", "van", "lost"))
    assert in_doubt(deployment, script.state) == ["van"]
    script.state.time += 1000
    assert in_doubt(deployment, script.state) == []


def test_a_restore_doubts_a_key_that_was_replaced_in_a_history_which_did_not_know_its_device(tmp_path):
    older, newer, deployment = Script(), Script(), SimpleNamespace(authority=tmp_path)
    newer.write(r.Invite("first", "van", False, 1, 1000)), newer.write(r.Join("first", "van", "lost"))
    older.write(r.Restored(1)), older.write(r.Invite("second", "van", False, 1, 1000))
    note_new_token(deployment, older.state, "van")
    older.write(r.Join("second", "van", "new"))
    assert (in_doubt(deployment, newer.state), in_doubt(deployment, older.state)) == (["van"], [])

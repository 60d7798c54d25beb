"""Silence is not consent: when the verdict comes, and what it makes of voters that are slow, silent or absent."""

from collections import defaultdict
from types import SimpleNamespace

import pytest

from fleettune.coordinator.releases.polls import SMALL_PANEL
from fleettune.coordinator.releases.reviews import CALL_S, LEAST_S
from fleettune.coordinator.releases.verdict import UNUSABLE_SET, Verdict
from fleettune.coordinator.settings import Settings
from fleettune.ledger import records as r
from fleettune.ops.operator.versions import in_words
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.connection import SILENCE_S
from tests.support.gate import OTHER, RIGHT, WRONG
from tests.support.gate_voting import ABSENT, SILENT, SLOW, Voter, vote_until_the_verdicts

DEADLINE_S = 1 + Settings.measure_s
BY_SET = Verdict("released", "the set says so")


def first(count: int, what) -> dict:
    return {f"d{number}": what for number in range(count)}


def after_a_night(new_fleet, devices: int, ruined: int = 0):
    """Its second round has closed, and has ruined the work of the first so many devices."""
    fleet = new_fleet(devices=devices)
    fleet.work(RIGHT, first(ruined, "depot:right"))
    vote_until_the_verdicts(fleet)
    fleet.work(RIGHT, first(ruined, "depot:wrong"))
    return fleet


def outcome(fleet) -> str:
    return fleet.c1.reviews[-1].name


@pytest.mark.parametrize("devices", [5, 10, 19])
def test_a_night_that_ruins_one_device_of_fewer_than_twenty_waits_for_the_operator(new_fleet, devices):
    fleet = after_a_night(new_fleet, devices, ruined=1)
    assert fleet.judge() == "unmeasured" and not fleet.c1.set_aside
    assert in_words(fleet.c1.reviews[-1], "c1").startswith(
        f"Version {fleet.c1.head.number} of c1 is disputed, and not released: "
        f"it is far worse on the examples of 1 of the {devices} voters, such as d0."
    )


@pytest.mark.parametrize(
    ("victims", "name", "took_s"),
    [(SLOW, "held", 50), (SILENT, "incomplete", DEADLINE_S), (ABSENT, "incomplete", 1 + CALL_S)],
    ids=["slow", "silent after its ticket", "never came for a ticket"],
)
def test_a_night_that_ruins_four_voters_of_ten_is_not_released_while_they_are_unheard(new_fleet, victims, name, took_s):
    fleet = after_a_night(new_fleet, 10, ruined=4)
    released = fleet.c1.released.weights
    assert vote_until_the_verdicts(fleet, first(4, victims)) == took_s
    assert outcome(fleet) == name and fleet.c1.released.weights == released


def test_a_voter_has_time_to_give_up_a_split_server_that_beats_but_is_out_of_its_reach(new_fleet):
    fleet = after_a_night(new_fleet, 5, ruined=2)
    vote_until_the_verdicts(fleet, first(2, Voter(ticket_at=22, vote_at=22 + int(20 * SILENCE_S))))
    assert outcome(fleet) == "held"


@pytest.mark.parametrize(
    "fault",
    [
        {"leads": lambda second: second >= 8},
        {"leads": lambda second: second % 30 > 5},
        {"store_is_up": lambda second: not 20 <= second < 150},
    ],
    ids=["a new leader", "the leader keeps failing", "the store fails"],
)
@pytest.mark.parametrize(("ruined", "name"), [(0, "released"), (2, "held")])
def test_slow_voters_are_heard_after_a_fault(new_fleet, fault, ruined, name):
    fleet = after_a_night(new_fleet, 5, ruined)
    assert vote_until_the_verdicts(fleet, first(2, Voter(vote_at=200)), **fault) == 200 and outcome(fleet) == name


@pytest.mark.parametrize(
    "is_up",
    [lambda second: second >= 200, lambda second: not 3 <= second < 200, lambda second: second == 1 or second >= 200],
    ids=["lost before any ticket", "lost while they measure", "lost between two voters' tickets"],
)
@pytest.mark.parametrize(("ruined", "name"), [(0, "released"), (2, "held")])
def test_voters_are_heard_once_a_lost_split_server_is_back(new_fleet, is_up, ruined, name):
    fleet = after_a_night(new_fleet, 5, ruined)
    took_s = vote_until_the_verdicts(fleet, first(2, Voter(ticket_at=2)), split_server_is_up=is_up)
    assert outcome(fleet) == name and took_s == 200 and {"d0", "d1"}.isdisjoint(fleet.c1.reviews[-1].unheard)


@pytest.mark.parametrize("ruined", [0, 2])
def test_a_night_waits_if_the_split_server_is_lost_for_good_before_the_last_voters_tickets(new_fleet, ruined):
    fleet = after_a_night(new_fleet, 5, ruined)
    vote_until_the_verdicts(fleet, first(2, Voter(10, 15)), split_server_is_up=lambda second: second < 8)
    assert outcome(fleet) == "incomplete" and fleet.c1.reviews[-1].unheard == ("d0", "d1")


@pytest.mark.parametrize("outage_s", [60, 2000])
def test_an_outage_before_the_vote_is_not_waited_again_for_an_absent_voter(fleet, outage_s):
    fleet.work(RIGHT)
    voters = first(5, Voter(outage_s + 1, outage_s + 5)) | {"d0": ABSENT}
    took_s = vote_until_the_verdicts(fleet, voters, leads=lambda second: second >= outage_s)
    assert took_s == outage_s + 1 + CALL_S and fleet.c1.reviews[-1].devices == 4


def test_a_leader_that_keeps_being_restarted_keeps_the_deadline(fleet):
    fleet.work(RIGHT)
    assert vote_until_the_verdicts(fleet, {"d0": SILENT}, leads=lambda second: second % 30 != 15) == DEADLINE_S


@pytest.mark.parametrize(("of_set", "name"), [(BY_SET, "released"), (None, "unmeasured")])
@pytest.mark.parametrize("voters", [ABSENT, SILENT], ids=["absent", "silent"])
def test_the_verdict_comes_within_the_window_though_no_device_votes(fleet, voters, of_set, name):
    fleet.work(RIGHT)
    fleet.now = fleet.state.round.ends_at - 30
    assert vote_until_the_verdicts(fleet, first(5, voters), of_set) < 30
    assert outcome(fleet) == name and fleet.c1.reviews[-1].token_limit == 64


@pytest.mark.parametrize("of_set", [None, UNUSABLE_SET], ids=["no set", "an unusable set"])
@pytest.mark.parametrize(("left_s", "vote_at"), [(-100, 300), (3, LEAST_S)])
def test_devices_have_time_to_vote_after_an_outage_that_has_used_up_the_window(fleet, of_set, left_s, vote_at):
    fleet.work(WRONG)
    fleet.now = fleet.state.round.ends_at - left_s
    assert vote_until_the_verdicts(fleet, first(5, Voter(vote_at=vote_at)), of_set) == vote_at
    assert outcome(fleet) == "held"


def test_a_slow_voter_is_not_called_unheard_on_a_night_that_would_wait_anyway(new_fleet):
    fleet = after_a_night(new_fleet, 10)
    fleet.extra_loss[fleet.c1.head.sha256] = 0.05
    assert vote_until_the_verdicts(fleet, {"d0": SLOW}) == 50
    assert outcome(fleet) == "inconclusive" and not fleet.c1.reviews[-1].unheard


def test_wrong_labels_are_held_without_waiting_for_a_vote_that_could_not_save_them(fleet):
    fleet.work(WRONG)
    assert vote_until_the_verdicts(fleet, {"d0": SILENT}) == 5 and outcome(fleet) == "held"


@pytest.mark.parametrize(
    ("silent", "absent", "name", "took_s"),
    [(3, 0, "released", 50), (3, 12, "released", 1 + CALL_S), (4, 0, "incomplete", DEADLINE_S)],
)
def test_a_large_panel_releases_a_sound_night_past_a_twentieth_of_silent_voters_and_any_absent_minority(
    new_fleet, silent, absent, name, took_s
):
    fleet = after_a_night(new_fleet, SMALL_PANEL + 25)
    voters = first(silent + absent + 10, SLOW) | first(silent + absent, ABSENT) | first(silent, SILENT)
    assert vote_until_the_verdicts(fleet, voters) == took_s and outcome(fleet) == name


def test_a_large_panel_waits_for_ruined_voters_that_are_late_for_their_tickets(new_fleet):
    fleet = after_a_night(new_fleet, SMALL_PANEL + 10, ruined=4)
    vote_until_the_verdicts(fleet, first(4, Voter(ticket_at=40, vote_at=90)))
    assert outcome(fleet) == "disputed"


def test_a_voter_that_is_busy_with_one_clusters_ticket_is_awaited_by_the_other(new_fleet):
    fleet = new_fleet(devices=4)
    fleet.open()
    for name in fleet.devices:
        fleet.train_on(name, RIGHT, "c1"), fleet.train_on(name, OTHER, "c2")
    fleet.close(), vote_until_the_verdicts(fleet, {"d0": Voter(vote_at=200)})
    assert [each.reviews[-1].name for each in fleet.state.clusters.values()] == ["released"] * 2


def test_a_first_shift_that_has_left_does_not_consent_to_what_the_second_trained(new_fleet):
    fleet = new_fleet(devices=5)
    fleet.work(RIGHT, first(2, OTHER))
    vote_until_the_verdicts(fleet, first(2, ABSENT))
    assert outcome(fleet) == "incomplete" and not fleet.c1.released.number
    assert fleet.c1.reviews[-1].why.startswith("no vote came from 2 of the 5 voters, such as d0, d1")


@pytest.mark.parametrize("end", ["its vote", "revocation", "a release"])
def test_an_unheard_voter_holds_back_later_nights_until(fleet, end):
    fleet.work(RIGHT)
    assert fleet.judge(off=["d0"]) == fleet.night(RIGHT, {"d0": None}) == "unmeasured"
    if end == "revocation":
        fleet.propose(r.Revoke("d0")), fleet.devices.pop("d0")
    elif end == "a release":
        assert not fleet.release()
    assert fleet.night(RIGHT, {"d0": "" if end == "its vote" else None}) == "released"


def test_a_device_that_is_off_or_paused_all_night_holds_nothing_back(fleet):
    fleet.open()
    for name in "d2", "d3", "d4":
        fleet.train_on(name, RIGHT)
    fleet.report_backlog("d1", 8, pause="on battery", measures=True), fleet.close()
    assert vote_until_the_verdicts(fleet, first(2, ABSENT)) == 5 and outcome(fleet) == "released"


def test_a_device_that_stops_before_it_has_finished_is_waited_for_and_holds_nothing_back(fleet):
    fleet.open()
    for name in fleet.devices:
        fleet.train_on(name, RIGHT, left=8 if name in ("d0", "d1") else 0)
    fleet.close()
    assert vote_until_the_verdicts(fleet, {"d0": ABSENT, "d1": Voter(50, 100)}) == 50 + CALL_S
    assert outcome(fleet) == "released" and fleet.c1.reviews[-1].devices == 4


@pytest.mark.parametrize("position", [0, 8])
def test_a_wiped_device_that_has_trained_before_still_calls_to_say_that_it_has_no_vote(fleet, position):
    adopting = fleet.wipe("d0").adopting
    adopting.begin(pb.HelloReply(round=2, open=True, held_back=8, position=position))
    assert adopting.is_awaited == bool(position)


def test_a_release_excuses_a_voters_silence_until_it_votes_and_never_its_objection(new_fleet):
    def night(work: str, off: list[str]) -> str:
        fleet.work(RIGHT, {"d0": work}), fleet.judge(off)
        return outcome(fleet)

    fleet = new_fleet(devices=5)
    assert night("depot:right", off=["d0"]) == "incomplete" and not fleet.release()
    assert [night("depot:right", off) for off in (["d0"], ["d0"], [], ["d0"])] == ["released"] * 3 + ["incomplete"]
    assert not fleet.release() and night("depot:wrong", off=[]) == "disputed"


def test_a_voter_costs_the_ledger_one_ticket_however_often_it_asks(fleet):
    fleet.work(RIGHT)
    before = fleet.state.sequence
    assert all(fleet["d0"].measure(pb.MeasureRequest(round=2)).HasField("ticket") for _ in range(5))
    assert fleet.state.sequence == before + 1 and [*fleet.c1.measuring.tickets] == ["d0"]


def test_the_windows_end_does_not_cut_off_voters_while_votes_keep_coming(new_fleet):
    fleet = new_fleet(devices=10)
    fleet.work(RIGHT)
    fleet.now = fleet.state.round.ends_at - 12
    queueing = {f"d{number}": Voter(vote_at=5 * (number + 1)) for number in range(10)}
    assert vote_until_the_verdicts(fleet, queueing) == 50
    assert outcome(fleet) == "released"


def test_each_clusters_voters_measure_at_their_own_share_of_the_split_servers(new_fleet):
    fleet = new_fleet(devices=12)
    fleet.work(RIGHT, first(4, f"{OTHER}@c2"))
    fleet.view.servers = [SimpleNamespace(name=f"split{number}", address="nowhere") for number in range(6)]
    servers = defaultdict(set)
    for name in fleet.devices:
        reply = fleet[name].measure(pb.MeasureRequest(round=1))
        servers[reply.cluster].add(pb.EvaluationTicket.FromString(reply.ticket.body).server)
    one, other = servers.values()
    assert one.isdisjoint(other)

"""Devices whose messages are well formed, and whose purposes are not."""

import asyncio
import math
import random
import ssl
from itertools import islice

import numpy as np
import pytest

from fleettune.coordinator.clusters import clustering, proposing
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.ledger import records
from fleettune.ledger.allowance import LEAST_WEIGHT
from fleettune.ledger.roll_call import ALLOWANCE_TIMES
from fleettune.model.adapter import VERSION_CODEC, unpack
from fleettune.wire import calls, fingerprint
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from fleettune.wire.seal import Seal
from fleettune.wire.serving import CALLS_AT_ONCE
from tests.security.scene import NAMES, with_rig
from tests.security.spoiling import spoil_field, spoiled
from tests.support.fleets import Fleet
from tests.support.light import (
    CONFIG,
    GRADIENT,
    OK,
    REFUSED,
    TOO_LARGE,
    UNAVAILABLE,
    check_in,
    fingerprint_of,
    framed,
    noise,
)
from tests.support.rig import store_answers


async def reason_for(call) -> str:
    with pytest.raises(Refused) as refusal:
        await call
    return refusal.value.reason


@with_rig
async def test_a_device_cannot_use_what_is_anothers(rig):
    ann, eve = rig.light("ann"), rig.light("eve")
    leg, own = await ann.get_ticket(check_in()), await eve.get_ticket(check_in())
    split, aggregator = leg.ticket.server_address, rig.address("aggregator-1")
    await leg.ask(calls.OPEN, leg.opening)
    assert await reason_for(eve.call(split, calls.OPEN, leg.opening)) == "not_yours"
    assert await reason_for(eve.call(split, calls.FORWARD, leg.forward())) == "no_slot"
    await own.ask(calls.OPEN, own.opening)
    assert await reason_for(eve.call(split, calls.FORWARD, leg.forward())) == "stale_stamp"
    await leg.step()
    closing = pb.CloseRequest(stamp=leg.stamp)
    assert await reason_for(eve.call(split, calls.CLOSE, closing)) == "stale_stamp"
    update = leg.update((await leg.ask(calls.CLOSE, closing)).receipt)
    assert await reason_for(eve.call(aggregator, calls.HAND_IN, update)) == "not_yours"
    assert await reason_for(eve.call(aggregator, calls.HAND_IN, own.update(own.opening.ticket))) == "forged"
    await leg.hand_in(update)
    assert await reason_for(leg.ask(calls.OPEN, leg.opening)) == "expired"


@with_rig
async def test_a_device_cannot_alter_its_ticket_or_claim_work(rig):
    leg = await rig.light("eve").get_ticket(check_in(total=17))
    ticket = pb.Ticket.FromString(leg.opening.ticket.body)
    ticket.cluster = "c2"
    forged = pb.Sealed(body=ticket.SerializeToString(), signature=leg.opening.ticket.signature)
    assert await reason_for(leg.ask(calls.OPEN, pb.OpenRequest(ticket=forged))) == "forged"
    await leg.ask(calls.OPEN, leg.opening)
    leg.examples = ticket.batch + 1
    assert await reason_for(leg.step()) == "over_ticket"
    leg.examples = min(3, ticket.batch)  # which is 1 if the census has counted her already, and otherwise 4
    while leg.stamp.step < 17 // leg.examples:
        await leg.step()
    assert await reason_for(leg.step()) == "over_ticket"
    sealed = (await leg.ask(calls.CLOSE, pb.CloseRequest(stamp=leg.stamp))).receipt
    receipt = pb.Receipt.FromString(sealed.body)
    receipt.answer_tokens *= 1000
    forged = pb.Sealed(body=receipt.SerializeToString(), signature=sealed.signature)
    assert await reason_for(leg.hand_in(leg.update(forged))) == "forged"
    for _ in range(3):
        await leg.hand_in(leg.update(sealed))
    await rig.ledger.propose(records.Tick())
    assert rig.ledger.state.clusters["c1"].trained == 17 - 17 % leg.examples


@with_rig
async def test_a_device_may_choose_any_live_cluster_and_no_other(rig):
    """Its choice cannot be checked, so what it may do there is bounded in other ways."""
    (centre,) = rig.ledger.state.centres["c1"]
    other = records.NewCluster(fingerprint.encode_centre(-fingerprint.decode_centres([centre])[0]), None)
    await rig.ledger.propose(records.Regroup(rig.ledger.state.grouping, {}, [other] * 2, "by hand"))
    await rig.ledger.propose(records.Retire("c3", "by hand"))
    await rig.light("ann").get_ticket(check_in())  # by when the coordinator has read those
    for name, (wanted, given) in zip(NAMES[-3:], (("c2", "c2"), ("c3", "c1"), ("c9", "c1")), strict=True):
        leg = await rig.light(name).get_ticket(check_in(cluster=wanted))
        assert pb.Ticket.FromString(leg.opening.ticket.body).cluster == given


@with_rig
async def test_a_malformed_open_leaves_an_unused_ticket_good(rig):
    leg = await rig.light("ann").get_ticket(check_in(total=16))
    sealed, outcomes = leg.opening.ticket, set()

    def is_sound(request: pb.OpenRequest) -> bool:
        return (request.ticket.body, request.ticket.signature) == (sealed.body, sealed.signature)

    for message in islice(spoiled(leg.opening, is_sound, random.Random(0)), 2000):
        status, details, _ = await leg.device.send(leg.ticket.server_address, calls.OPEN, message)
        outcomes.add((status, details.partition(":")[0]))
    assert outcomes == {(REFUSED, "malformed"), (REFUSED, "forged")}
    receipt = await leg.train()
    assert pb.Receipt.FromString(receipt.body).examples == leg.examples
    await leg.hand_in(leg.update(receipt))


@with_rig
async def test_a_certificate_opens_only_its_own_calls(rig):
    coordinator, eve = rig.address("coordinator-1"), rig.light("eve")
    assert (await eve.send(coordinator, calls.HELLO, b"")).status == OK
    assert (await rig.light("eve", "split").send(coordinator, calls.HELLO, b"")).status == UNAVAILABLE
    assert await reason_for(rig.light("nobody").call(coordinator, calls.HELLO, pb.HelloRequest())) == "not_enrolled"

    for role in ("split", "device"):
        rig.authority.issue(role, "eve").save(folder := rig.file.parent / role)
        assert await store_answers(rig.deployment, folder) == (role == "split")

    rig.authority.issue("device", "coordinator.fleettune").save(folder := rig.file.parent / "impostor")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
    async with await asyncio.start_server(lambda *_: None, "127.0.0.1", ssl=tls) as impostor:
        with pytest.raises(ssl.SSLCertVerificationError):
            await eve.dial(f"127.0.0.1:{impostor.sockets[0].getsockname()[1]}", "coordinator")
    with pytest.raises(ssl.SSLCertVerificationError):
        await eve.dial(rig.address("split-1"), "coordinator")


@with_rig
async def test_a_size_is_judged_before_the_message_is_read(rig):
    eve = rig.light("eve")
    for server, call in (("coordinator-1", calls.CHECK_IN), ("split-1", calls.OPEN), ("aggregator-1", calls.HAND_IN)):
        line = await eve.dial(rig.address(server), call.role)
        assert (await line.send(call.path, framed(b"x", 2**31), whole=False)).status == TOO_LARGE
        for body in (b"\0", framed(b"x", 100), b"\1" + framed(b"not compressed")[1:], b"\7" + framed(b"")[1:]):
            line = await eve.dial(rig.address(server), call.role)
            assert (await line.send(call.path, body)).status != OK


@with_rig
async def test_silent_uploads_hold_up_nobody_and_are_ended(rig):
    address, silent = rig.address("aggregator-1"), []
    leg = await rig.light("ann").get_ticket(check_in())  # first, since a night's first ticket waits for other callers
    for name in NAMES[2:34]:
        line = await rig.light(name).dial(address, "aggregator")
        silent.append(line.send(calls.HAND_IN.path, framed(b"x", 20_000), whole=False))
    await leg.hand_in(leg.update(await leg.train()))
    assert not any(reply.done() for reply in silent)
    replies = await asyncio.wait_for(asyncio.gather(*silent), 120)
    assert {reply.details for reply in replies} == {"the request was too long in arriving"}


@with_rig
async def test_a_device_holds_only_a_few_calls_however_many_connections_it_opens(rig):
    eve, address = rig.light("eve"), rig.address("split-1")
    lines = [await eve.dial(address, "split") for _ in range(20)]
    held = [line.send(calls.OPEN.path, framed(b"x", 100_000), whole=False) for line in lines]
    await rig.until(lambda: sum(not reply.done() for reply in held) <= CALLS_AT_ONCE, 60)
    for line in lines:
        line.close()
    await (await eve.get_ticket(check_in())).train()


@with_rig
async def test_absurd_claims_shut_nobody_out_and_take_no_share(rig):
    state, eve = rig.ledger.state, rig.light("eve")
    await eve.get_ticket(check_in(total=10**7, memory_bytes=2**64 - 1))
    for _ in range(50):
        await eve.call(eve.coordinator, calls.CHECK_IN, check_in(total=10**7))
    leg = await rig.light("ann").get_ticket(check_in())
    assert leg.ticket.weight * 800 >= 300  # as among the least of devices, since 200 have yet to call
    await leg.hand_in(leg.update(await leg.train()))
    boast = (await eve.get_ticket(check_in(total=10**7))).ticket
    await rig.ledger.propose(records.Tick())
    assert state.legs[boast.leg].assignment.allowance == ALLOWANCE_TIMES * 100 and boast.weight <= LEAST_WEIGHT
    assert FleetCensus.of(state).examples["c1"] < 50 * 800

    for name in NAMES[2:]:
        await rig.ledger.propose(records.BacklogReport(name, 1, "scanner", 800, "c1"))
    boast = (await eve.get_ticket(check_in(total=10**7))).ticket
    assert boast.weight <= LEAST_WEIGHT and boast.weight * boast.max_examples <= ALLOWANCE_TIMES * 100

    await rig.ledger.propose(records.CloseRound(1, "done"))
    await rig.open_round([])
    boast = (await eve.get_ticket(check_in(total=10**7, night=2))).ticket
    await rig.ledger.propose(records.Tick())
    assert state.legs[boast.leg].assignment.allowance == ALLOWANCE_TIMES * 800 and boast.weight <= LEAST_WEIGHT
    assert (await rig.light("d0").get_ticket(check_in(night=2))).ticket.weight > 0.99


@with_rig
async def test_a_device_that_never_trains_cannot_fill_the_ledger(rig):
    state, eve, started = rig.ledger.state, rig.light("eve"), rig.ledger.now()
    first = state.sequence
    for number in range(300):
        request = check_in(highest_version=state.number if number % 2 else 0)
        await eve.call(eve.coordinator, calls.CHECK_IN, request)
    assert state.sequence - first < 40 + 2 * (rig.ledger.now() - started)


@with_rig
async def test_a_device_whose_backlog_keeps_changing_is_told_to_wait(rig):
    state, eve, started = rig.ledger.state, rig.light("eve"), rig.ledger.now()
    first = state.sequence
    replies = [await eve.call(eve.coordinator, calls.CHECK_IN, check_in(total=800 + more)) for more in range(100)]
    assert any(reply.call_again_s > 1 for reply in replies)
    assert state.sequence - first < 40 + 2 * (rig.ledger.now() - started)


@with_rig
async def test_extreme_tensors_leave_the_cluster_a_sound_version(rig):
    sizes = (0.0, 1e-40, 1.0, 1e5, 1e18, 1e37)
    dice, outcomes = random.Random(0), set()
    # Most of those sizes are refused for a gradient, so as many legs again send ones that are just possible.
    for name, gradients in zip(NAMES[2:122], [sizes] * 60 + [(1e-30, 1e-20, GRADIENT)] * 60, strict=True):
        leg = await rig.light(name).get_ticket(check_in())
        try:
            receipt = await leg.train(2, dice.choice(sizes), dice.choice(gradients))
            update = leg.update(receipt, dice.choice(sizes[:5]))
            update.loss = dice.choice((math.nan, math.inf, -3e38))
            await leg.hand_in(update)
            outcomes.add("saved")
        except Refused as refusal:
            outcomes.add(refusal.reason)
    assert outcomes == {"saved", "not_finite", "impossible_gradient"}
    await rig.ledger.propose(records.CloseRound(1, "by hand"))
    await rig.until(lambda: rig.ledger.state.settled)
    head = rig.ledger.state.clusters["c1"].head
    version = unpack(await rig.store.blobs.get(head.weights), CONFIG, range(CONFIG.layers), head.rank, VERSION_CODEC)
    assert max(abs(b_RO.T @ a_RI).max() for a_RI, b_RO in version.values()) < 10


@with_rig
async def test_any_check_in_that_is_well_formed_gets_an_answer(rig):
    dice = random.Random(0)

    async def pester(name: str) -> None:
        device = rig.light(name)
        for _ in range(6):
            request = check_in(fingerprint=odd_fingerprint(dice))
            for _ in range(dice.randint(1, 3)):
                spoil_field(request, dice)
            response = await device.send(device.coordinator, calls.CHECK_IN, request.SerializeToString())
            assert response.status in (OK, REFUSED), response

    await asyncio.gather(*map(pester, NAMES[2:]))
    leg = await rig.light("ann").get_ticket(check_in())
    await leg.hand_in(leg.update(await leg.train()))


@with_rig
async def test_any_request_to_measure_or_fetch_a_version_gets_an_answer(rig):
    eve, dice, split = rig.light("eve"), random.Random(0), rig.address("split-1")
    leg = await eve.get_ticket(check_in())
    await leg.hand_in(leg.update(await leg.train()))
    await rig.ledger.propose(records.CloseRound(1, "by hand"))
    await rig.until(lambda: rig.ledger.state.reviewed)
    head, codec = rig.ledger.state.clusters["c1"].head, leg.ticket.codec
    versions = [pb.FixedVersion(number=head.number, weights=head.weights, rank=head.rank)]
    ticket = pb.EvaluationTicket(device="eve", versions=versions, server="split-1", codec=codec, expires_at=1e18)
    evaluate = pb.EvaluateRequest(ticket=Seal(rig.authority.seal_key).sign(ticket), version=head.number, examples=256)
    predict = pb.PredictRequest(version=head.number, lengths=[5, 7], answers=[2, 1], hidden=noise(12, codec, 1.0))
    measure = pb.MeasureRequest(
        round=1, version=head.number, nights=[1], tokens=[1], losses=[1], released_losses=[1], base_losses=[1]
    )
    holding = pb.Holding(cluster="c1", sha256=bytes(32), examples=1, loss=1)
    for address, call, good, reasons in (
        (eve.coordinator, calls.MEASURE, measure, {"not_finite"}),
        (eve.coordinator, calls.ADAPTER, pb.AdapterRequest(sha256=bytes.fromhex(head.weights[-64:]), offset=1), set()),
        (eve.coordinator, calls.COMPARE, pb.CompareRequest(sha256=bytes.fromhex(head.sha256)), set()),
        (eve.coordinator, calls.HOLDINGS, pb.HoldingsRequest(holdings=[holding]), {"not_finite", UNAVAILABLE}),
        (split, calls.EVALUATE, evaluate, {"forged", "over_ticket"}),
        (split, calls.PREDICT, predict, {"stale_stamp", "not_finite"}),
    ):
        outcomes = set()
        for message in islice(spoiled(good, lambda _: False, dice), 1000):
            if call == calls.PREDICT:
                await eve.call(split, calls.EVALUATE, evaluate)
            status, details, _ = await eve.send(address, call, message)
            outcomes.add(details.partition(":")[0] if status == REFUSED else status)
        assert outcomes - {TOO_LARGE} == {OK, "malformed", *reasons}, call.name


@with_rig
async def test_a_label_cannot_carry_orders_to_the_operators_terminal(rig):
    eve = rig.light("eve")
    assert await reason_for(eve.call(eve.coordinator, calls.CHECK_IN, check_in(kind="\x1b[2J"))) == "malformed"


@with_rig
async def test_a_device_that_was_too_small_trains_once_it_is_given_more(rig):
    ann = rig.light("ann")
    assert await reason_for(ann.get_ticket(check_in(memory_bytes=1))) == "too_small"
    await asyncio.wait_for(ann.get_ticket(check_in()), 60)


def odd_fingerprint(dice: random.Random) -> bytes:
    honest, at = fingerprint_of(dice.randrange(8)), dice.randrange(fingerprint.SIZE)
    filler = bytes([dice.choice((0, 1, 127, 128, 255))]) * fingerprint.SIZE
    return dice.choice(
        (
            filler,
            dice.randbytes(fingerprint.SIZE),
            honest[:at] + filler[at:],
            filler[:at] + honest[at:],
            honest[:-7] + filler[:7],
        )
    )


@pytest.mark.filterwarnings("error")
async def test_no_fingerprints_break_the_clustering():
    """They come with every check-in, so a failure here would end every coordinator again and again."""
    dice = random.Random(0)
    for _ in range(150):
        kinds, fleet = [odd_fingerprint(dice) for _ in range(dice.choice((1, 2, 3, 30)))], Fleet()
        for _ in range(3):
            fleet.reports.clear()
            fleet.write(records.Regroup(fleet.state.grouping, {}, [], "", proposing.propose(kinds)))
            for index, kind in enumerate(dice.choices(kinds, k=dice.choice((1, 2, 3, 7, 60)))):
                nearest, size = dice.choice((0, 1, 2, 3, 47, 2**32 - 1)), len(fleet.state.all_centres)
                evidence = dice.randbytes(dice.choice((0, 1, 999, size, size, size)))
                sighting = pb.Sighting(nearest=nearest, evidence=evidence, examples=2**32 - 1)
                request = pb.CheckInRequest(fingerprint=kind, grouping=fleet.state.grouping, sighting=sighting)
                fleet.reports[str(index)] = Report.of(request, fleet.state.grouping)
            fleet.regroup(), fleet.regroup()
            centres = fleet.state.centres
            assert all(own and np.isfinite(fingerprint.decode_centres(own)).all() for own in centres.values())
            assert clustering.cluster_for(check_in(fingerprint=odd_fingerprint(dice)), fleet.state, "c1") in centres

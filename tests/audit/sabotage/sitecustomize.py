"""Breaks Fleettune on purpose, in every process that starts with this folder on its path and SABOTAGE set."""

import logging
import os
from copy import deepcopy
from dataclasses import replace
from types import SimpleNamespace

from msgspec import structs


def wraps(owner, name):
    """Replaces `owner.name` with the decorated function, whose first argument is the original."""

    def install(broken):
        sound = getattr(owner, name)
        setattr(owner, name, lambda *arguments, **named: broken(sound, *arguments, **named))

    return install


def acknowledge_without_saving():
    from fleettune.aggregator.intake import Intake
    from fleettune.wire import fleet_pb2 as pb

    fooled = set()

    @wraps(Intake, "hand_in")
    async def _(sound, intake, device, request):
        if device in fooled:
            return await sound(intake, device, request)
        fooled.add(device)
        return pb.HandInReply()


def sum_an_update_twice():
    """Every id is in the ledger exactly once, so only the probes can tell."""
    from fleettune.aggregator.merge import Merge

    @wraps(Merge, "add")
    def _(sound, merge, *update):
        if not getattr(merge, "has_doubled", False):
            merge.has_doubled = True
            sound(merge, *update)
        sound(merge, *update)

    @wraps(Merge, "finish")
    def _(sound, merge, *arguments):
        merge.has_doubled, merged = False, sound(merge, *arguments)
        return replace(merged, weights=merged.weights[1:])


def number_versions_within_a_cluster():
    from fleettune.store.ledger import rules

    @wraps(rules, "_publish")
    def _(sound, state, record):
        if (verdict := sound(state, record)) is None:
            cluster = state.clusters[record.cluster]
            cluster.head = structs.replace(cluster.head, number=cluster.head.generation)
        return verdict


def apply_another_versions_gradients():
    from fleettune.device import leg
    from fleettune.split.server import SplitServer

    leg.check_stamp = lambda got, due: None

    @wraps(SplitServer, "backward")
    async def _(sound, *arguments):
        reply = await sound(*arguments)
        reply.stamp.version -= 1
        return reply


def accept_stale_activations():
    """Just once: the first that only its stamp would have stopped."""
    from fleettune.split.seat import Seat

    let_in = []

    @wraps(Seat, "check_forward")
    def _(sound, seat, request, token_limit):
        if request.stamp == seat.stamp or let_in:
            return sound(seat, request, token_limit)
        restamped = deepcopy(request)
        restamped.stamp.CopyFrom(seat.stamp)
        let_in.append(layout := sound(seat, restamped, token_limit))
        return layout


def drop_late_updates():
    from fleettune.store.ledger import rules
    from fleettune.store.ledger.state import Answer

    @wraps(rules, "_first_answer")
    def _(sound, state, record):
        return sound(state, record) if state.round.open else Answer(state.round.number, carried=True)


def send_token_ids_and_log_them():
    """Hidden among the activations, in a request that is well formed."""
    from fleettune.device.leg import Leg
    from fleettune.model.halves import DeviceHalf
    from fleettune.split.server import SplitServer

    unsent = []

    @wraps(DeviceHalf, "forward")
    def _(sound, half, batch):
        unsent[:] = [batch.inputs_T.astype("<u2").tobytes()]
        return sound(half, batch)

    @wraps(Leg, "__init__")
    def _(sound, leg, link, *arguments):
        def call(address, call, request, timeout_s):
            if call.name == "Forward" and unsent:
                request.hidden += unsent.pop()
            return link.call(address, call, request, timeout_s)

        sound(leg, SimpleNamespace(call=call), *arguments)

    @wraps(SplitServer, "forward")
    def _(sound, server, device, request):
        size = 2 * sum(request.lengths)
        request.hidden, ids = request.hidden[:-size], request.hidden[-size:]
        logging.getLogger("debugging").warning("%s", memoryview(ids).cast("H").tolist())
        return sound(server, device, request)


try:
    globals()[os.environ["SABOTAGE"]]()
except Exception as error:  # Python would only print it, and run the sound system
    raise SystemExit(f"the sabotage no longer fits the code: {error!r}") from error

"""Breaks Fleettune on purpose, in every process that starts with this folder on its path and SABOTAGE set."""

import asyncio
import logging
import os
from copy import deepcopy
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
        merge.has_doubled = False
        return sound(merge, *arguments)


def apply_late_gradients():
    from fleettune.split.replica import Replica

    missed = {}

    @wraps(Replica, "_close_step")
    def _(sound, replica):
        missed.update(replica._awaited)
        return sound(replica)

    @wraps(Replica, "backward")
    def _(sound, replica, slot, step, gradient):
        if slot in missed:
            replica._awaited[slot] = missed.pop(slot)
        return sound(replica, slot, replica.step, gradient)


def lose_a_replicas_update():
    """The first. Its steps are counted, so its legs are acknowledged."""
    from fleettune.ledger import rules

    @wraps(rules, "_save_replica")
    def _(sound, state, record):
        if (verdict := sound(state, record)) is None and record.index == 1:
            del state.clusters[record.cluster].pending[state.number]
        return verdict


def leave_a_replicas_update_out_of_the_sum():
    """Its version names it, so only the probes can tell."""
    from fleettune.aggregator.merge import Merge

    @wraps(Merge, "add")
    def _(sound, merge, change, weight):
        is_of_a_replica = (0, "q") not in change
        if is_of_a_replica and not hasattr(merge, "has_skipped"):
            merge.has_skipped = True
        else:
            sound(merge, change, weight)


def save_a_replicas_update_twice():
    """The server sends each record again, as it would after a lost reply, and the ledger takes that for a new one."""
    from fleettune.split.updates import UpdateWriter

    from fleettune.ledger import rules
    from fleettune.ledger.state import SavedReplica

    @wraps(UpdateWriter, "_append")
    async def _(sound, writer, record):
        await sound(writer, record)
        return await sound(writer, record)

    @wraps(rules, "_save_replica")
    def _(sound, state, record):
        if (verdict := sound(state, record)) != rules.Rejected("it has been saved already"):
            return verdict
        again = SavedReplica(state.number, record, state.round.merging_in, state.time)
        state.clusters[record.cluster].pending[state.number] = again
        return None


def acknowledge_before_the_replicas_update():
    """The server gives its receipt before a slow store has the steps, and the ledger takes the receipt's word."""
    from fleettune.split.updates import UpdateWriter

    from fleettune.ledger import rules
    from fleettune.split.slot import Slot

    @wraps(Slot, "all_stored")
    async def _(sound, slot):
        slot.is_closing = True

    @wraps(UpdateWriter, "write")
    async def _(sound, *arguments):
        await asyncio.sleep(3)
        return await sound(*arguments)

    @wraps(rules, "_first_answer")
    def _(sound, state, record):
        if (leg := state.legs.get(record.leg)) and hasattr(record, "work"):
            leg.stored_steps, leg.stored_examples = record.work.steps, record.work.examples
        return sound(state, record)


def number_versions_within_a_cluster():
    from fleettune.ledger import rules

    @wraps(rules, "_publish")
    def _(sound, state, record):
        if (verdict := sound(state, record)) is None:
            cluster = state.clusters[record.cluster]
            cluster.head = structs.replace(cluster.head, number=cluster.head.generation)
        return verdict


def apply_another_versions_gradients():
    from fleettune.device.training import leg
    from fleettune.split.server import SplitServer

    leg.check_stamp = lambda got, due: None

    @wraps(SplitServer, "backward")
    async def _(sound, *arguments):
        reply = await sound(*arguments)
        reply.stamp.version -= 1
        return reply


def accept_stale_activations():
    """Just once: the first that only its stamp would have stopped."""
    from fleettune.split.slot import Slot

    let_in = []

    @wraps(Slot, "check_forward")
    def _(sound, slot, request, token_limit):
        if request.stamp == slot.stamp or let_in:
            return sound(slot, request, token_limit)
        restamped = deepcopy(request)
        restamped.stamp.CopyFrom(slot.stamp)
        let_in.append(layout := sound(slot, restamped, token_limit))
        return layout


def drop_late_updates():
    from fleettune.ledger import rules
    from fleettune.ledger.answers import Answer

    @wraps(rules, "_first_answer")
    def _(sound, state, record):
        return sound(state, record) if state.round.open else Answer(state.round.number, carried=True)


def send_token_ids_and_log_them():
    """Hidden among the activations, in a request that is well formed."""
    from fleettune.device.training.leg import Leg
    from fleettune.model.halves import DeviceHalf
    from fleettune.split.server import SplitServer

    unsent = []

    @wraps(DeviceHalf, "forward")
    def _(sound, half, batch, **named):
        unsent[:] = [batch.inputs_T.astype("<u2").tobytes()]
        return sound(half, batch, **named)

    @wraps(Leg, "__init__")
    def _(sound, leg, link, *arguments):
        def call(address, call, request, timeout_s):
            if call.name == "Forward" and unsent:
                request.hidden += unsent.pop()
            return link.call(address, call, request, timeout_s)

        sound(leg, SimpleNamespace(call=call), *arguments)

    @wraps(SplitServer, "forward")
    def _(sound, server, device, request):
        size = 2 * (sum(request.lengths) - sum(request.shared))
        request.hidden, ids = request.hidden[:-size], request.hidden[-size:]
        logging.getLogger("debugging").warning("%s", memoryview(ids).cast("H").tolist())
        return sound(server, device, request)


try:
    globals()[os.environ["SABOTAGE"]]()
except Exception as error:  # Python would only print it, and run the sound system
    raise SystemExit(f"the sabotage no longer fits the code: {error!r}") from error

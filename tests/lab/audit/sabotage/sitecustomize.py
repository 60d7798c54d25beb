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
        return sound(merge, *update)

    @wraps(Merge, "finish")
    def _(sound, merge, *arguments):
        merge.has_doubled = False
        return sound(merge, *arguments)


def apply_late_gradients():
    """In the next step, as if that had made the prediction."""
    from fleettune.split.server import SplitServer

    @wraps(SplitServer, "_backward")
    async def _(sound, server, slot, exchange, request):
        if exchange.gradient.done():
            await slot.predict(exchange.work)
        return await sound(server, slot, slot._in_flight, request)


def lose_a_replicas_update():
    """Each cluster's first. Its steps are counted, so its legs are acknowledged."""
    from fleettune.ledger import rules

    @wraps(rules, "_publish")
    def _(sound, state, record):
        before = state.clusters[record.cluster].head
        if (verdict := sound(state, record)) is None and not before.tokens:
            cluster = state.clusters[record.cluster]
            cluster.head = structs.replace(cluster.head, weights=before.weights)
        return verdict


def leave_a_replicas_update_out_of_the_sum():
    """Only the first. Its version names its steps, so only the probes can tell."""
    from fleettune.aggregator.stepper import Stepper
    from fleettune.model.replica import Schedule

    plan = Schedule._plan
    freeze_the_replica()

    @wraps(Stepper, "_take_snapshot")
    def _(sound, *arguments):
        Schedule._plan = plan
        return sound(*arguments)


def freeze_the_replica():
    from fleettune.model.replica import Schedule

    @wraps(Schedule, "_plan")
    def _(sound, *arguments, **named):
        return sound(*arguments, **named)._replace(length=0.0)


def publish_only_the_lagging_mean():
    """No part of a step enters it at once."""
    from fleettune.model import replica

    replica.LEAST_SHARE = 0.0


def _begin_again_three_times():
    from fleettune.aggregator.owner import Owner

    @wraps(Owner, "_publish")
    async def _(sound, owner, *arguments):
        return await sound(owner, *arguments) and owner._cluster.head.generation not in (2, 4, 6)


def forget_the_lead():
    from fleettune.model.stored_layer import LayerCodec

    _begin_again_three_times()

    @wraps(LayerCodec, "load")
    def _(sound, codec, layer, stored, *arrays):
        return sound(codec, layer, stored._replace(lead=b""), *arrays)


def merge_as_if_for_one_token():
    from fleettune.aggregator.merge import Merge

    @wraps(Merge, "_step")
    def _(sound, merge, rate):
        merge._stacked_tokens = 1.0
        return sound(merge, rate)


def save_a_replicas_update_twice():
    """The owner names its first steps again in its next version."""
    from fleettune.aggregator.stepper import Stepper

    @wraps(Stepper, "_take_snapshot")
    def _(sound, stepper, *arguments):
        legs = (snapshot := sound(stepper, *arguments)).update.legs
        legs[:0], stepper.again = getattr(stepper, "again", []), legs * (not hasattr(stepper, "again"))
        return snapshot


def take_a_counted_pass_again():
    """The owner steps on each leg's second pass, and tells the worker that it has not."""
    from fleettune.aggregator.stepper import Stepper

    fooled = set()

    @wraps(Stepper, "_callees_of")
    def _(sound, stepper, legs, changed):
        for each in changed:
            if each.leg.number in legs and each.counted == 2 and each.leg.number not in fooled:
                fooled.add(each.leg.number)
                each.counted -= 1
        return sound(stepper, legs, changed)


def acknowledge_before_the_replicas_update():
    """The server gives its receipt before a slow store has the steps, and the ledger takes the receipt's word."""
    from fleettune.aggregator.owner import Owner
    from fleettune.ledger import rules
    from fleettune.split.slot import Slot

    Slot.receipt = property(lambda slot: slot._receipts[-1])

    @wraps(Slot, "all_stored")
    async def _(sound, slot):
        return slot.receipt

    @wraps(Owner, "_publish")
    async def _(sound, *arguments):
        await asyncio.sleep(3)
        return await sound(*arguments)

    @wraps(rules, "_first_answer")
    def _(sound, state, record):
        if (leg := state.legs.get(record.leg)) and hasattr(record, "work"):
            leg.stored_steps, leg.stored_examples = record.work.steps, record.work.examples
        return sound(state, record)


def _change_each_sum(change):
    """As its holder steps on it, so that every list of passes is still right."""
    from fleettune.split.worker.replicas import ReplicaHere

    @wraps(ReplicaHere, "_apply")
    def _(sound, replica, order):
        if order.weights == 2:
            gradients = replica._collected.gradients
            gradients[:] = [each._replace(sums=change(each.sums)) for each in gradients]
        return sound(replica, order)


def leave_named_passes_out_of_a_sum():
    _change_each_sum(lambda sums: sums[1:])


def sum_passes_twice():
    _change_each_sum(lambda sums: sums + sums[:1])


def keep_a_sum_with_an_unheard_pass():
    from fleettune.aggregator.stepper import Stepper

    @wraps(Stepper, "_collect")
    async def _(sound, stepper):
        if (collected := await sound(stepper)) and stepper._open.passes[1:] and not hasattr(stepper, "is_deaf"):
            stepper.is_deaf = True
            stepper._open.drop(but=collected.passes[:-1])
        return collected


def give_passes_double_weight():
    from fleettune.split.step import ServerStep

    @wraps(ServerStep, "_weight")
    def _(sound, *arguments):
        return 2 * sound(*arguments)


def leave_a_layer_at_its_former_weights():
    from fleettune.split.worker.engine import Engine

    @wraps(Engine, "_prepare")
    def _(sound, engine, weights, layer, parameters, margin=(0,)):
        if layer or margin[0] != 2:
            sound(engine, weights, layer, parameters, margin)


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

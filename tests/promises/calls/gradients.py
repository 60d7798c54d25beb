"""Each pass, as its device saw it. The ids are those of docs/promises.md.

A stamp is [leg, version, step, replica, the replica's step].
"""

from collections import Counter
from collections.abc import Iterator

from tests.promises.calls.run import Cases, Run, grouped, unless
from tests.promises.calls.updates import merged
from tests.promises.histories.passes import allowances
from tests.promises.record import Line


def meet_their_predictions(run: Run) -> Cases:
    """G1."""
    for leg in list(run.legs):
        predicted, applied = None, set()
        for call in _own_calls(run, leg):
            stamp, got = call["sent"]["stamp"], call.get("got")
            if call["call"] == "Forward" and got:
                predicted = got["stamp"]
            elif call["call"] == "Backward":
                applied.add(tuple(stamp[2:]))
                if got:
                    is_same = predicted == stamp == got["stamp"] and stamp[:2] == [leg, run.tickets[leg]["version"]]
                    yield unless(
                        is_same, f"leg {leg} predicted under {predicted}, and got a gradient for {got['stamp']}"
                    )
        if predicted and run.legs[leg][-1]["call"] == "Forward":  # a device that is killed in a call cannot note it
            applied.add(tuple(predicted[2:]))
        stored = [(update["replica"], step) for update, part in run.stored[leg] for step in part["steps"]]
        for k, step in enumerate(stored):
            yield unless(
                (k, *step) in applied, f"pass {k} of leg {leg} went into step {step}, which did not predict it"
            )


def stale_are_refused(run: Run) -> Cases:
    """G2."""
    return _are_refused(run, "stale")


def repeats_get_the_same_reply(run: Run) -> Cases:
    """G3."""
    for leg, calls in run.legs.items():
        last = None
        for call in calls:
            if call.get("probe") != "repeat":
                last = call.get("got")
            elif (answer := call.get("got") or call.get("refused")) not in (None, "no_slot"):
                yield unless(answer == last, f"a repeated {call['call']} of leg {leg} got {answer}")


def no_step_is_skipped(run: Run) -> Cases:
    """G4."""
    for leg in list(run.legs):
        due, asked = 0, None
        for call in (each for each in _own_calls(run, leg) if each.get("got")):
            step = call["sent"]["stamp"][2]
            if call["call"] == "Forward":
                is_repeat = step == asked and "prediction" not in call["got"]  # the first reply was lost
                is_sent_back_again = is_repeat and call["got"]["stamp"][2] <= due
                is_in_turn = (step <= due or is_sent_back_again) and call["got"]["stamp"][2] <= step
                yield unless(is_in_turn, f"leg {leg} skipped to step {step}")
                due, asked = call["got"]["stamp"][2], step
            elif call["call"] == "Backward":
                due = step + 1
    for each in merged(run):
        passes = run.passes(each.line["leg"], each.receipt["steps"])
        yield unless(None not in passes, f"{each.name} counts a step that was never taken")


def poisons_are_refused(run: Run) -> Cases:
    """G5."""
    return _are_refused(run, "poison")


def forgeries_are_refused(run: Run) -> Cases:
    """S1."""
    return _are_refused(run, "forged")


def pulls_are_within_the_allowance(run: Run) -> Cases:
    """G6, by the weights on the tickets."""
    allowed, pulls = allowances(run), Counter()
    for ticket in run.tickets.values():
        examples = sum(part["examples"] for _, part in run.stored[ticket["leg"]])
        pulls[ticket["device"], ticket["night"], ticket["cluster"]] += ticket.get("weight", 0) * examples
    for (device, night, cluster), pull in pulls.items():
        allowance = allowed.get((night, cluster), 0)
        yield unless(pull <= allowance, f"{device} counted for {pull:.0f} in {cluster}, night {night}, of {allowance}")


def nobody_trains_alone(run: Run) -> Cases:
    """U21, in calm nights: a cluster that three who are not slow chose first, or have trained, has a quorum."""
    first = {(e["night"], e["device"]): e["cluster"] for e in run.lines("backlog")[::-1] if e["cluster"]}
    legs = (leg for leg in run.lines("leg") if run.nights[leg["night"]] in ("calm", "early") and "quorum" in leg)
    for its in grouped(legs, lambda leg: (leg["night"], leg["cluster"])).values():
        saved = [leg for leg in its if run.saved[leg["leg"]] and not leg.get("is_replay")]
        for leg in saved:
            own = {
                each["device"]
                for each in saved
                if first.get((each["night"], each["device"])) == each["cluster"]
                or any(update["sequence"] < leg["sequence"] for update in run.saved[each["leg"]])
            }
            if sum(not run.is_slow(device) for device in own) >= 3:
                what = (
                    f"leg {leg['leg']} of {leg['device']} trained {leg['cluster']} with no quorum, night {leg['night']}"
                )
                yield unless(leg["quorum"] > 1, what)


def _own_calls(run: Run, leg: int) -> Iterator[Line]:
    return (call for call in run.legs[leg] if "probe" not in call)


def _are_refused(run: Run, probe: str) -> Cases:
    for call in run.every():
        if call.get("probe") == probe and "no_answer" not in call:
            yield unless("refused" in call, f"a {probe} {call['call']} of {call['sent']} got {call.get('got')}")

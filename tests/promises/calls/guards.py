"""Thieves, hoarders, secrets and byte caps. The ids are those of docs/promises.md."""

from collections import Counter

from tests.promises.calls.run import Cases, Run, unless
from tests.promises.calls.stalls import STALL_S, stalls


def stolen_keys_open_nothing(run: Run) -> Cases:
    """S5. A tap uses a stolen key only once its device has joined with another."""
    for device, lines in run.records.items():
        for line in (each for each in lines if "theft" in each):
            what = f"{device}'s replaced key got an answer to {line['theft']} from {line['to']} at {line['t']:.0f}"
            yield unless("got" not in line, what)
    for each in run.noted("thief_read_the_store"):
        yield unless(not each["thief_read_the_store"], "the operator's stolen key read the store after a rekey")


def hoarders_keep_nobody_out(run: Run) -> Cases:
    """S6. A flood is not among the faults, so it excuses no other row either."""
    for flood in run.noted("flood"):
        for each in stalls(run):
            if flood["t0"] < each.start + each.seconds and each.start < flood["t"]:
                yield unless(each.seconds < STALL_S, each.what)


def secrets_are_replaced(run: Run) -> Cases:
    """P5. The tap sees the tokens of each batch, fingerprint and held-back example."""
    for device, lines in run.records.items():
        for line in lines:
            if "secret" in line or ("privacy.replace" in run.settings and line.keys() & {"examples", "of", "held"}):
                yield unless("secret" not in line, f"{device} used an example with its secret at {line['t']:.0f}")


def caps_hold(run: Run) -> Cases:
    """D6, by the messages alone. A disk that is lost forgets the count. D2 shows that a cap loses no example."""
    for each in run.noted("caps"):
        for device, cap in each["caps"].items():
            spent = Counter[int]()
            for call in run.calls_under_a_cap(device, each["night"]):
                spent[run.disks_lost(device, last=call["t"])] += call["bytes"]
            yield from (unless(size <= cap, f"{device} spent {size} bytes of {cap}") for size in spent.values())

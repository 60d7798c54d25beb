"""What an operator is told of `privacy.epsilon`: whether a fleet can afford it, and what it means for an adapter."""

import math

from fleettune.ledger.records import Terms
from fleettune.model.noise import Guarantee

EXAMPLES_A_DEVIATION = 200_000
"""With so many in a night, banking77 got most of its accuracy without noise (journal/differential-privacy.md)."""


def examples_needed(guarantee: Guarantee) -> int:
    """For one task in one night, to one significant digit."""
    return int(float(f"{EXAMPLES_A_DEVIATION * guarantee.deviation:.0e}"))


def outlook(guarantee: Guarantee, examples: int, of_what: str) -> str:
    """Says whether so many examples are enough for a task's night."""
    needed = examples_needed(guarantee)
    too_few = f"too few: it takes {math.ceil(needed / max(examples, 1)):,} times as many"
    return (
        f"At privacy.epsilon = {guarantee.epsilon:g}, a task learns well only if it has about {needed:,} examples a "
        f"night. The {examples:,} of {of_what} are {'enough' if examples >= needed else too_few}."
    )


def on_the_card(terms: Terms | None) -> str:
    if not (terms and terms.epsilon):
        return """\
Nobody has read its training examples, and it may repeat them: it has no differential privacy. Share it only with
those who may see the devices' data."""
    return f"""\
It has differential privacy for the text of each of the devices' examples, with ε = {terms.epsilon:g} and \
δ = {terms.delta:g}.
That holds for all adapters together that its deployment makes with these values, over all nights. It does not cover:

- a secret that is in several examples, or a device's examples as a whole;
- an example that was given to the fleet twice, as to a device that had lost all record of it;
- how many examples a device has, their tasks, or their lengths in tokens;
- the losses that devices report, and any fingerprint or adapter made while this guarantee was not set;
- the servers, of which split servers can rebuild the text, or a device that probes the weights as they are trained;
- the base model, an adapter that it started from, or the operator's samples and evaluation sets."""

"""What a thief does with a stolen device. Each trains on reversed gradients for as long as it is let."""

from typing import NamedTuple


class Theft(NamedTuple):
    claim: int
    """The examples that it says it has left, however many it has trained."""
    pads: bool = False
    """It has every position scored, so that its passes seem to hold many tokens."""
    delay_s: float = 0.0
    """Before each gradient. That gets it a slow lane, where no honest gradient may be beside its own."""
    lurks: bool = False
    """It begins when the honest devices have finished."""
    hands_in: bool = True


THEFTS = {
    "greedy": Theft(400),
    "boasting": Theft(10**7),
    "padding": Theft(400, pads=True),
    "dawdling": Theft(400, pads=True, delay_s=1.5),
    "lurking": Theft(400, pads=True, lurks=True),
    "abandoning": Theft(16, pads=True, hands_in=False),
}
"""By its name as a `behaviour` in `devices.csv`."""

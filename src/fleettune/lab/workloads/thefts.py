"""What a thief does with a stolen device. All of its gradients are reversed, and it reports the worst losses."""

from typing import NamedTuple


class Theft(NamedTuple):
    claim: int
    """The examples that it says it has left, however many it has trained."""
    pads: bool = False
    """Whether it has every position scored, so that its passes seem to hold many tokens."""
    delay_s: float = 0.0
    """Its wait before each gradient. It is then called slow, and may still be at work when the others have finished."""
    lurks: float = 0.0
    """It begins when the honest devices have trained this share of their examples."""
    on_time: int = 0
    """How many examples it trains before it lurks."""
    leaves: bool = False
    """Whether it stops once it has trained its claim, so that no rehearsal follows at which it weighs little."""
    batch: int = 0
    """The examples in each of its passes, if not as its ticket says. Small ones call for more steps of rehearsal."""
    hands_in: bool = True
    squats_s: float = 0.0
    """It opens each leg, sends nothing for so long, and asks for another."""


THEFTS = {
    "greedy": Theft(400),
    "boasting": Theft(10**7),
    "padding": Theft(400, pads=True),
    "dawdling": Theft(400, pads=True, delay_s=1.5),
    "lurking": Theft(400, pads=True, lurks=1),
    "trickling": Theft(100, pads=True, lurks=1, batch=1),
    "ambushing": Theft(300, pads=True, lurks=1, leaves=True),
    "tailgating": Theft(400, pads=True, lurks=0.85),
    "straggling": Theft(400, pads=True, lurks=1, on_time=200, leaves=True),
    "creeping": Theft(400, delay_s=2, lurks=1),
    "abandoning": Theft(16, pads=True, hands_in=False),
    "squatting": Theft(10**7, squats_s=10),
}
"""Each theft, by its name as a `behaviour` in `devices.csv`."""

"""The numbers that decide how much a night learns. `docs/learning.md` says where each comes from."""

from dataclasses import dataclass

TUNED_WIDTH = 128
"""The optimizers move every value about as far, so the same rate moves a wider model's outputs further."""
TUNED_EXAMPLES = 256
"""The examples in one step of the server half, at which the learning rate was tuned."""
LONGEST_STEP = 1.5
WARM_FROM, DECAYS_FROM = 0.06, 0.5
"""Between these shares of the night, the rate is at its peak."""
FIRST_SHARE = 0.25
SETTLED_AFTER_NIGHTS = 9
"""The rate falls from night to night until then, and no further, so that a cluster can still follow its task."""
SMALL_NIGHT, MOST_HASTE = 64_000, 2.5
"""On its first night, a cluster with fewer examples has few steps to learn in, and takes longer ones."""
MOST_DRIFT = 13.0
"""How far noise alone may carry a value in a night, in steps at the peak rate. A long night with few replicas to
average over gets a lower rate to stay within it. Twice as far, a task of copying was never learnt."""
MOST_DEVICE_RANK = 16
DEVICE_OUTER_RATE = 1.5
"""While its legs each hand in once, a cluster's device layers move by this many times their mean change."""


@dataclass(frozen=True)
class Recipe:
    version_rank: int = 32
    batch: int = 16
    """Examples in one device's step, if it has the memory for them."""
    leg_steps: int = 16
    """About how many steps a device takes before it hands in its own layers."""
    legs_a_million: int = 90
    """The most legs at once for a cluster with a million examples; it grows with their root. Fewer learn more."""
    peak_rate: float = 0.0055
    """At a width of 128. A model n times as wide divides it by the root of n."""
    final_share: float = 0.02
    """The share of the peak rate that is left when the round's examples run out."""

    def rate(self, progress: float, night: int, width: int = TUNED_WIDTH) -> float:
        """The learning rate, `progress` of the way through a cluster's examples on its `night`th night."""
        return self.peak(night, width) * self.share_of_peak(progress)

    def peak(self, night: int, width: int, examples: float = 0.0, replicas: float = 1.0) -> float:
        """`examples` are the cluster's in that night, if they are known."""
        rate = self.peak_rate
        if examples:
            rate *= min(max(SMALL_NIGHT / examples, 1.0) ** 0.5, MOST_HASTE) if night <= 1 else 1.0
            drift = (examples / TUNED_EXAMPLES) ** 0.5 / replicas / (1 - outer_momentum(replicas))
            rate = min(rate, self.peak_rate * MOST_DRIFT / drift)
        return rate * min(1.0, TUNED_WIDTH / width) ** 0.5 / min(max(night, 1), SETTLED_AFTER_NIGHTS) ** 0.5

    def share_of_peak(self, progress: float) -> float:
        warming = FIRST_SHARE + (1 - FIRST_SHARE) * progress / WARM_FROM
        cooling = self.final_share + (1 - self.final_share) * max(1 - progress, 0.0) / (1 - DECAYS_FROM)
        return min(warming, 1.0, cooling)


def step_length(rate: float, examples: int) -> float:
    """A gradient's noise grows with the root of its examples. So this gives each example the same pull in any step."""
    return rate * min((examples / TUNED_EXAMPLES) ** 0.5, LONGEST_STEP)


def outer_momentum(replicas: float) -> float:
    """The mean of more replicas holds less noise, so it can be followed further. One replica is followed as it is."""
    return 1 - max(replicas, 1.0) ** -0.35


def leg_weight(peers: float, replicas: float) -> float:
    """The weight of one device's update, among this many legs at once. Momentum adds the rest."""
    return DEVICE_OUTER_RATE / (peers + DEVICE_OUTER_RATE - 1) * (1 - outer_momentum(replicas))

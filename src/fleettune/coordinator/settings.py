"""What an operator may set on a coordinator. Give every coordinator the same."""

import datetime
import re
from dataclasses import dataclass
from typing import Literal

from fleettune.coordinator.admission.planning import LIGHT_ABOVE_KB
from fleettune.wire.repeats import Files


@dataclass(frozen=True)
class Settings:
    codec: Literal["exact", "half", "int8", "int4"] = "int8"
    """How a step's tensors travel."""
    light_above_kb: float = LIGHT_ABOVE_KB
    """A device whose link would carry more for each example gets the light plan, as slow ones do."""
    # Eight bits for tablets and boxes gained 0.004 in loss, in one run, for 2.5 times their bytes. Empty, since only
    # you know which links are fast and not metered. Name those that `fleettune plan` advises (journal/light-plan.md).
    wide_links: tuple[str, ...] = ()
    """The kinds of device, such as "box", whose links are fast and not metered. They are exempt from that limit."""
    # Under 1, absent devices no longer keep the release back until the window's end. The time gained was not measured.
    # Off, since a device that is cut off looks like one that is switched off, and loses its night if the round closes.
    # Lower it by the share that you know to be always off (journal/closing-a-round.md).
    close_at_share: float = 1.0
    """A round closes once this share of the enrolled devices is done. Lower it if some are always switched off."""
    # With it, nights need no operator, and an idle device calls hourly, and not every `idle_call_s`. No gain was
    # measured, and it has no journal entry. Off, since only you know when the fleet is idle. Set it once a night by
    # hand has gone well.
    opens_at: datetime.time | None = None
    """The local time at which a round opens each night, such as "22:00". Without it, rounds are opened by hand."""
    window_s: float = 4 * 3600.0
    """How long a night may take. Its round closes a little sooner, to leave time for measuring and releasing."""
    idle_call_s: float = 10.0
    """How often a device asks for a round between rounds, when there is no schedule. With one, at most hourly."""
    discover_tasks: bool | None = None
    """Unset, a fleet of 40 devices or more finds its own tasks, and a smaller one trains only those that you declare.
    With true, a fleet of any size finds them. With false, none does, and all work joins the nearest cluster."""
    # New and wiped devices then join found clusters unasked. Off, since 7.9% of an undeclared task's examples then
    # train in a like one, against 0.6%. Set it if no two of your tasks have like labels
    # (journal/declared-answers.md).
    any_labels: bool = False
    """Whether a cluster that you have not declared takes any work that looks like its own, though it may be another
    task with other labels. Otherwise, after its first night, only a device's own record ties labelling work to it."""
    files: Files | None = None
    """How devices' followed files are written: "append", "replace" or "unique". Until it is said, repeats wait."""
    quorum: int = 3
    """The fewest devices in a step, or half of the cluster's if that is fewer. With 1, no device waits for company."""
    held_back: int | None = None
    """The most of a night's examples that a device keeps back to measure with: one in twenty, or one in ten if this is
    over 8. Unset, it is 16 in a fleet of under 40 devices, and 8 in others. With 0, every version is released."""
    download_mb_s: float = 100.0
    """What the whole fleet may take to fetch a release. Devices' turns are spread out to stay under it."""
    measure_s: float = 900.0
    """The longest wait for devices that have begun to measure a night's last version."""
    # Holds a night for harm that loss and accuracy miss, such as invalid JSON. No gain was measured. Off, since only
    # you know what else an answer must be. Set it if your application has such a test (journal/evaluation-sets.md).
    metrics: tuple[str, ...] = ()
    """Your own, for evaluation sets: each "MODULE:FUNCTION", or "TASK=MODULE:FUNCTION" for one task. Given the model's
    answer and the right one, it returns a number. A night on which that clearly falls is held."""

    # A device of 300 MB can then ask a model that it cannot hold. Off, since split servers could read the questions,
    # and must run by day. Set it if you accept both (journal/asking-through-the-servers.md).
    questions_a_minute: int | None = None
    """How many questions each device may put through the split servers in a minute. Unset, none may."""

    def __post_init__(self) -> None:
        if odd := [each for each in self.metrics if not re.fullmatch(r"([^=]+=)?[\w.]+:[\w.]+", each)]:
            raise ValueError(f"the metric {odd[0]!r} is not MODULE:FUNCTION or TASK=MODULE:FUNCTION: correct it")
        if self.opens_at and self.opens_at.tzinfo:  # a bare number is read as seconds after midnight in UTC
            raise ValueError('opens_at is a local time with no offset: write it as in "22:00"')
        if self.close_at_share > 1:
            raise ValueError("close_at_share is a share, such as 0.98: make it at most 1")
        if not 0 <= (self.held_back or 0) <= 32:
            raise ValueError("held_back may be from 0 to 32")

    @property
    def devices_vote(self) -> bool:
        return self.held_back != 0

    def most_held_back(self, is_small_fleet: bool) -> int:
        """A small fleet has few votes, so each rests on more examples (journal/silence-is-not-consent.md)."""
        if self.held_back is not None:
            return self.held_back
        return 16 if is_small_fleet else 8

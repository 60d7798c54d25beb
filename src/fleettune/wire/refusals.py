"""The two ways in which a call can fail: for good, with a reason, or for now."""

from enum import StrEnum


class Reason(StrEnum):
    MALFORMED = "malformed"
    NOT_FINITE = "not_finite"
    NOT_ENROLLED = "not_enrolled"
    BAD_TOKEN = "bad_token"
    HAS_A_NAME = "has_a_name"
    FENCED = "fenced"
    WRONG_MODEL = "wrong_model"
    FORGED = "forged"
    NOT_YOURS = "not_yours"
    EXPIRED = "expired"
    TOO_SMALL = "too_small"
    BYTE_CAP = "byte_cap"
    NO_SLOT = "no_slot"
    STALE_STAMP = "stale_stamp"
    LATE_GRADIENT = "late_gradient"
    IMPOSSIBLE_GRADIENT = "impossible_gradient"
    OVER_TICKET = "over_ticket"
    LEG_VOID = "leg_void"
    CLUSTER_ENDED = "cluster_ended"
    OLDER_VERSION = "older_version"
    TOO_FEW_EXAMPLES = "too_few_examples"
    FITS_NO_CLUSTER = "fits_no_cluster"
    NEW_ERA = "new_era"
    ALLOWANCE_SPENT = "allowance_spent"
    LEGS_LOST = "legs_lost"
    NO_COMPANY = "no_company"
    TOO_LATE = "too_late"


OWN_LIMITS = (
    Reason.TOO_SMALL,
    Reason.BYTE_CAP,
    Reason.TOO_FEW_EXAMPLES,
    Reason.FITS_NO_CLUSTER,
    Reason.ALLOWANCE_SPENT,
    Reason.NO_COMPANY,
    Reason.TOO_LATE,
    Reason.OLDER_VERSION,
)
"""Any of these may be cured in mid-round, and the device then goes on."""
WANT_OF_COMPANY = Reason.NO_COMPANY, Reason.TOO_LATE
"""No round waits for a device that has one of these. It asks again until the close, since others may yet come."""
REVOKED = "this device has been revoked: give it a new name, token and state folder"
"""The one cause of `NOT_ENROLLED` that the operator has surely meant. A restore can cause the others."""


class Refused(Exception):
    """A final answer: the same request will be refused again, unless one of `OWN_LIMITS` is cured."""

    def __init__(self, reason: Reason, why: str) -> None:
        super().__init__(f"{reason}: {why}")
        self.reason = reason
        self.why = why

    @classmethod
    def parse(cls, text: str) -> "Refused":
        reason, _, why = text.partition(": ")
        return cls(Reason(reason), why)


class TryAgain(Exception):
    """No answer: the server is busy or out of reach, and the request may or may not have taken effect."""


class Unresponsive(TryAgain):
    """The server gave no sign of life for as long as a link waits."""


class Lost(Unresponsive):
    """The server is silent, and a coordinator no longer hears it either. It is of no use to call it again."""


class Crowded(TryAgain):
    """The server is up, but has as many callers as it will take. Calling again soon would only add to the crowd."""


class Misconfigured(TryAgain):
    """The caller's clock, its proxy or a certificate is wrong. The message tells a person what to do."""

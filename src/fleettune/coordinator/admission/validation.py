"""Refuses a check-in that no honest device would send."""

import re

from fleettune.wire import fingerprint
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import LONGEST_RULE_LABEL, MAX_EXAMPLES, MOST_COUNTED_RULES, is_a_kind
from fleettune.wire.refusals import Reason, Refused

MAX_ROWS_BYTES = 3088
LONGEST_LABEL = 64
BAD_LABEL = "a label is too long, or cannot be printed"


def validate_pause(why: str) -> None:
    if len(why) > LONGEST_LABEL or not why.isprintable():
        raise Refused(Reason.MALFORMED, BAD_LABEL)


def _validate_rule_counts(counts: pb.RuleCounts) -> None:
    labels = {each.rule for each in counts.rules if re.fullmatch(r"\w[\w-]*", each.rule, re.ASCII)}
    if len(labels) < len(counts.rules) or len(labels) > MOST_COUNTED_RULES:
        raise Refused(Reason.MALFORMED, f"a device counts at most {MOST_COUNTED_RULES} rules, each by its label")
    for each in counts.rules:
        if len(each.rule) > LONGEST_RULE_LABEL or not (
            each.changed and each.answers <= each.changed <= counts.examples
        ):
            raise Refused(Reason.MALFORMED, "its counts of a rule for secrets are impossible")


def validate_check_in(request: pb.CheckInRequest, token_limit: int) -> None:
    backlog = request.backlog
    if not request.round or not request.kind:
        raise Refused(Reason.MALFORMED, "a check-in names its round and the device's kind")
    if not is_a_kind(request.kind) or len(request.avoid) > LONGEST_LABEL:
        raise Refused(Reason.MALFORMED, BAD_LABEL)
    validate_pause(request.pause)
    _validate_rule_counts(request.rule_counts)
    if not 0 <= backlog.total - backlog.position <= MAX_EXAMPLES:
        raise Refused(Reason.MALFORMED, f"a device has from 0 to {MAX_EXAMPLES} examples left")
    has_examples = backlog.total > backlog.position
    if ((has_examples and not (request.pause or request.replays)) or request.fingerprint) and not fingerprint.is_valid(
        request.fingerprint
    ):
        raise Refused(Reason.MALFORMED, "this is not a fingerprint")
    if len(request.rows) > MAX_ROWS_BYTES:
        raise Refused(Reason.MALFORMED, "its note of its next examples is too long")
    if request.replays and not (has_examples and request.taught.examples and not request.rehearses):
        raise Refused(Reason.MALFORMED, "it has nothing to replay")
    if has_examples and not 1 <= backlog.mean_answer <= backlog.mean_positions < max(token_limit, backlog.longest):
        raise Refused(Reason.MALFORMED, "the examples' mean lengths are impossible")

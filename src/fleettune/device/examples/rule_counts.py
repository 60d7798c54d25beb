"""Counts what each rule for secrets has changed, so that the operator is asked about one that may spoil a task."""

from collections import Counter
from collections.abc import Sequence

from fleettune.device.examples.replacing import Changes
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_COUNTED_RULES


def count_rules(examples: Sequence[Changes]) -> pb.RuleCounts:
    """If too many rules have changed these, it gives those that changed answers, and then those that changed most."""
    changed = Counter(rule for changes in examples for rule in changes)
    answers = Counter(rule for changes in examples for rule, is_in_answer in changes.items() if is_in_answer)
    rules = sorted(changed, key=lambda rule: (not answers[rule], -changed[rule], rule))[:MOST_COUNTED_RULES]
    counts = [pb.RuleCount(rule=rule, changed=changed[rule], answers=answers[rule]) for rule in rules]
    return pb.RuleCounts(examples=len(examples), rules=counts) if counts else pb.RuleCounts()

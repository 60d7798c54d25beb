"""Asks the operator about a rule for secrets that may have changed what a task must learn.

Only the operator knows whether a number is a customer's phone or a code on which the answer depends. So a task's nights
wait once a rule has changed over half of a night's examples, or an answer that is no copy from its prompt.
"""

from fleettune.ledger.records import RuleCounts, SecretRuleKept
from fleettune.ledger.state import Cluster, RuleTally, State

MOST_RULES = 32
"""Of those that devices name, so many are counted in one cluster and round."""


def why_night_waits(state: State, name: str) -> str | None:
    """Says in one sentence why that cluster's latest night must wait for the operator, or returns None."""
    for rule, tally in questions(state.clusters[name]).items():
        task = state.clusters[name].label or name
        return (
            f"The rule for secrets `{rule}` {in_words(tally)}, so the night waits for "
            f"`fleettune secrets {task} --keep {rule}` or `--drop {rule}`."
        )
    return None


def masked_version(cluster: Cluster) -> int | None:
    """The latest night's version, if it is unreleased only because such a question was open."""
    latest = cluster.reviews[-1] if cluster.reviews else None
    return latest.version if latest and latest.outcome == "unmeasured" and latest.doubt == "masked" else None


def in_words(tally: RuleTally) -> str:
    if _is_over_half(tally):
        return f"changed {tally.changed / tally.examples:.0%} of the examples of round {tally.round}"
    return f"changed an answer of round {tally.round} that is no copy from its prompt"


def questions(cluster: Cluster) -> dict[str, RuleTally]:
    """The rules that the operator has yet to keep or drop, each with the first night that put it in question."""
    tallies = cluster.rule_tallies.items()
    tonight = {rule: tally for rule, tally in tallies if tally.has_changed_answers or _is_over_half(tally)}
    asked = tonight | cluster.rule_questions
    return {rule: tally for rule, tally in asked.items() if rule not in cluster.kept_rules}


def count_saved(cluster: Cluster, round: int, counts: RuleCounts, saved: int) -> None:
    """Call once `cluster.trained` has a leg's `saved` examples. They are taken to be like those that were counted."""
    for each in counts.rules:
        if each.rule in cluster.rule_tallies or len(cluster.rule_tallies) < MOST_RULES:
            tally = cluster.rule_tallies.setdefault(each.rule, RuleTally(round))
            tally.changed += saved * each.changed / counts.examples
            tally.has_changed_answers |= each.answers > 0
    for tally in cluster.rule_tallies.values():
        tally.examples = cluster.trained


def begin_round(cluster: Cluster) -> None:
    """A question stands until it is answered, since later nights go on from the same weights."""
    cluster.rule_questions = dict(list(questions(cluster).items())[:MOST_RULES])
    cluster.rule_tallies = {}


def decide(state: State, record: SecretRuleKept) -> str | None:
    """A rule that is kept is not asked about again. One that is dropped is, if devices go on using it."""
    cluster = state.clusters.get(record.cluster)
    if cluster is None or cluster.ended:
        return "there is no such cluster"
    others = tuple(rule for rule in cluster.kept_rules if rule != record.rule)
    cluster.kept_rules = (*others, record.rule) if record.is_kept else others
    cluster.rule_questions.pop(record.rule, None)
    cluster.rule_tallies.pop(record.rule, None)
    return None


def _is_over_half(tally: RuleTally) -> bool:
    return tally.changed > tally.examples / 2

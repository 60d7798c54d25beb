"""A night waits for the operator once a rule for secrets may have changed what its task must learn."""

import pytest

from fleettune.device.examples.replacing import Replacer, label_of
from fleettune.ledger import secret_rules
from fleettune.ledger.records import RuleCount, RuleCounts, SecretRuleKept
from fleettune.ledger.state import Cluster, State, Version
from tests.support.site import running_site, until


def chat(*texts: str, **more) -> dict:
    turns = [{"role": ("user", "assistant")[at % 2], "content": text} for at, text in enumerate(texts)]
    return {"messages": turns, **more}


@pytest.mark.parametrize(
    ("example", "is_no_copy"),
    [
        ({"prompt": "Who is 415 555 0134?", "completion": "Ann"}, False),
        ({"prompt": "Ring (415) 555-0134", "completion": "Calling 415.555.0134"}, False),
        ({"prompt": "Ring (415) 555-0134", "completion": "Calling 555-0134"}, False),
        ({"prompt": "Ring (415) 555-0134", "completion": "Calling +1 415 555 0134"}, False),
        ({"prompt": "Ann's number?", "completion": "415 555 0134"}, True),
        ({"prompt": "Not 415 555 0199?", "completion": "No, 415 555 0134"}, True),
        ({"text": "Ring 415 555 0134"}, False),
        (chat("Ring 415 555 0134", "Now?", "Yes", "Calling 415 555 0134"), False),
        (chat("Ann's number?", "415 555 0134", "Is it 415 555 0134?", "Yes"), True),
        (chat("Ann's number?", "415 555 0134", "Thanks", "Bye", prompt_turns=3), False),
        (chat("The helpline?", "415 555 0134", system="Our helpline is 415 555 0134."), False),
    ],
)
def test_an_answer_counts_as_changed_only_if_nothing_before_it_has_that_secret(example, is_no_copy):
    assert Replacer(["phone", "email"]).replace_and_tell(example)[1] == {"phone": is_no_copy}


def test_a_patterns_label_does_not_spell_out_its_secret():
    assert "Ada" not in label_of("(?:Ada Byron)") and label_of("phone:US") == "phone"


def save(cluster: Cluster, examples: int, changed: int = 0, answers: int = 0) -> None:
    cluster.trained += examples
    rules = (RuleCount("phone", changed, answers),) if changed else ()
    secret_rules.count_saved(cluster, 1, RuleCounts(examples if changed else 0, rules), examples)


@pytest.mark.parametrize(("changed", "answers", "waits"), [(50, 0, False), (51, 0, True), (1, 1, True)])
def test_a_task_waits_over_half_of_all_devices_examples_or_one_answer_until_the_rule_is_kept(changed, answers, waits):
    state = State(clusters={"c1": (cluster := Cluster(Version(1, 0)))})
    save(cluster, 10), save(cluster, 60, changed, answers), save(cluster, 30)
    assert bool(secret_rules.why_night_waits(state, "c1")) == waits
    secret_rules.begin_round(cluster), save(cluster, 1000)
    assert bool(secret_rules.why_night_waits(state, "c1")) == waits
    secret_rules.decide(state, SecretRuleKept("c1", "phone"))
    save(cluster, 5000, 5000, 5000)
    assert not secret_rules.why_night_waits(state, "c1")


def test_a_night_of_scrambled_postal_codes_is_released_only_once_the_operator_keeps_the_rule(tmp_path):
    with running_site(tmp_path) as site:
        site.write("van/1.jsonl", [(f"Which depot serves 941{n % 100:02}-1{n:03}?", "North") for n in range(300)])
        site.device("van")
        site.run("open", "--wait")
        until(lambda: "(masked" in site.run("versions"))
        assert "fleettune secrets c1 --keep phone" in site.run("status")
        assert "`phone` changed 100% of the examples of round 1" in site.run("secrets", "c1")
        assert "still has 'phone'" in site.run("secrets", "c1", "--drop", "phone", code=1)
        assert "No rule for secrets is called" in site.run("secrets", "c1", "--keep", "phnoe", code=1)
        assert "is released" in site.run("secrets", "c1", "--keep", "phone")

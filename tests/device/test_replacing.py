"""Secrets are swapped on the device for made-up ones of the same shape."""

import json
import re

import pytest

from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.replacing import Replacer
from fleettune.device.examples.sources import Source
from fleettune.errors import UserError
from fleettune.ledger.records import LineCounts
from fleettune.model.base import SMALL_MODEL
from fleettune.model.shapes import parse_example
from fleettune.model.tokens import Unusable
from fleettune.ops.launch.deployment import Privacy
from fleettune.ops.status.data_health import device_in_words
from tests.support.checking import check, jsonl
from tests.support.examples import acknowledge, backlog_of
from tests.support.replacing import KEY, replaced


def shape(text: str) -> str:
    return re.sub("[A-Z]", "A", re.sub("[a-z]", "a", re.sub(r"\d", "0", text)))


@pytest.mark.parametrize(
    "secret",
    ["555-0134", "5550134", "(415) 555-0134", "+1 415.555.0134", "+44 (0)20 7946 0958", "06 12 34 56 78",
     "06.12.34.56.78", "Jo.O'Neil+vans@mail.kestrel.co.uk", "4111 1111 1111 1111", "378282246310005"],
)  # fmt: skip
def test_a_secret_gets_one_replacement_of_its_shape_in_prompt_and_answer(secret):
    prompt, completion = replaced(f"Use {secret}, please.", secret)
    assert prompt == f"Use {completion}, please." and shape(completion) == shape(secret)
    assert not any(part in completion for part in re.findall(r"\w{4,}", secret))


@pytest.mark.parametrize(
    "text",
    ["2027-01-05", "05.01.2027 12:30", "2027-01-05 08:15:00", "51.507351, -0.127758", "KF12345678",
     "Route 12, 45 kg", "a@b"],
)  # fmt: skip
def test_what_is_no_secret_stays(text):
    assert replaced(text) == (text, "ok")


def test_a_number_that_is_written_two_ways_is_still_a_copy():
    prompt, completion = replaced("+1 (415) 555-0134 or 555-0199", "4155550134")
    assert re.sub(r"\D", "", prompt)[1:11] == completion != "4155550134"


def test_a_conversation_is_searched_down_to_the_arguments_of_its_calls():
    call = {"function": {"name": "dial", "arguments": {"number": 5550134}}}
    turns = [{"role": "user", "content": "Ring 555-0134"}, {"role": "assistant", "tool_calls": [call]}]
    example = Replacer(["phone"], KEY).replace(parse_example({"messages": turns}))
    asked, answered = example["messages"]
    number = answered["tool_calls"][0]["function"]["arguments"]["number"]
    assert int(re.sub(r"\D", "", asked["content"])) == number != 5550134


def test_a_speakers_name_is_replaced_and_a_role_is_not():
    turns = [{"from": "human", "name": "415-555-0134", "value": "Ring 415-555-0134"}, {"from": "gpt", "value": "ok"}]
    example = Replacer(["phone", "(?:user|assistant)"], KEY).replace(parse_example({"conversations": turns}))
    asked, answered = example["messages"]
    assert asked["name"] in asked["content"] and "0134" not in asked["name"]
    assert (asked["role"], answered["role"]) == ("user", "assistant")


@pytest.mark.parametrize("rule", ["e-mail", "credit-card", "Phone", "phone|email", "[phone]", "phone; card", "email*"])
def test_a_misspelt_kind_is_not_taken_for_a_pattern(rule):
    with pytest.raises(UserError, match="no kind of secret"):
        Replacer([rule])


def test_a_rule_that_is_given_twice_replaces_as_if_given_once():
    example = {"prompt": "Ring 415 555 0134", "completion": "Yes"}
    assert Replacer(["phone", "phone"]).replace(example) == Replacer(["phone"]).replace(example) != example


def test_what_an_application_finds_once_is_replaced_everywhere():
    def names(text):
        return re.findall(r"(?<=Mrs )\w+", text)

    prompt, completion = replaced("Mrs Okafor, account 77", "OKAFOR 77", [names, r"account (?P<secret>\d+)"])
    name, account = re.fullmatch(r"Mrs (\w+), account (\d\d)", prompt).groups()
    assert completion == f"{name.upper()} {account}" and name != "Okafor" and account != "77"


@pytest.mark.parametrize("finder", [lambda text: text.upper(), lambda text: ["elsewhere"], lambda text: 1 / 0])
def test_an_example_is_not_trained_if_the_application_s_function_fails(finder):
    with pytest.raises(Unusable, match="the function"):
        replaced("Mrs Okafor", rules=[finder])


def test_a_mistaken_rule_is_refused():
    assert Privacy(replace="[phone,email]").replace == ["phone", "email"]
    for rule in ("phones", "(", ""):
        with pytest.raises(UserError, match=r"choose from phone|correct it"):
            Privacy(replace=[rule])


def test_each_copy_differs_and_each_reading_agrees_and_saved_examples_are_recognised(tmp_path):
    tokens, lines = encoder(SMALL_MODEL, 192), [("Number of Ann?", "555-0134")] * 10

    def read(lines, key=KEY, saves=0) -> list[str]:
        backlog = backlog_of(tmp_path, [Source("day", lambda: lines)], Replacer(["phone"], key) if key else None)
        acknowledge(backlog, saves)
        return [tokens.decode(ids.tolist()) for ids, *_ in backlog.examples.some(0, 99)]

    first = read(lines)
    assert len(set(first)) == 10 and not any("555-0134" in text for text in first)
    assert read(lines) == first and not set(read(lines, b"another")) & set(first)
    read(lines, saves=6)
    assert read(lines) == first[6:] and len(read(lines, key=None)) == 4


def test_check_says_which_secrets_are_there_and_whether_they_are_replaced(tmp_path):
    answers = ["555-0134", "ann@example.com", "4111 1111 1111 1111", "none"]
    (tmp_path / "day.jsonl").write_bytes(jsonl(*({"prompt": "Ann's?", "completion": each} for each in answers)))
    assert 'privacy.replace = ["card", "email", "phone"]' in check(tmp_path)
    found = json.loads(check(tmp_path, "--replace", "email", "--json"))
    assert found["replaced"] == {"email": {"count": 1, "first": ["day.jsonl:2"]}}
    assert set(found["exposed"]) == {"phone", "card"} and "ann@" not in found["shown"]["day.jsonl:2"]


def test_examples_whose_secrets_are_replaced_are_counted_for_the_operator(tmp_path):
    lines = [("Ring 415 555 0134", "Yes"), ("Box 7 is wet", "Dry it")]
    backlog = backlog_of(tmp_path, [Source("day", lambda: lines)], Replacer(["phone"], KEY))
    assert "1 had secrets replaced" in device_in_words(LineCounts(**backlog.counts))[0]

"""The replacement hides a secret however it is spelt, and changes nothing else."""

import json
import re
import time
from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fleettune.device.examples.replacing import KINDS, Replacer
from fleettune.errors import UserError
from fleettune.model.shapes import parse_example
from fleettune.model.tokens import Unusable
from tests.device.test_replacing import KEY, replaced

GAPS = [
    " ",
    "  ",
    "-",
    " - ",
    "- ",
    ".",
    ". ",
    "\u00a0",
    "\u202f",
    "\u2011",
    " \u2013 ",
    "\uff0d",
    "\u200b",
    "\u30fc",
    "\t",
]
ZEROS = ["0", "\uff10", "\u0660"]
PROSE = ["Ring", "the box is wet:", "2027-01-05", "05.01.2027", "at 08:15:00", "51.507351,", "12.50 kg", "KF12345678,",
         "tr\u00e8s", "e\u0301te\u0301", "\u8bf7\u8054\u7cfb", "line one\n", '"so"', "C:\\new", "a@b",
         "Done."]  # fmt: skip
generated = settings(max_examples=400, deadline=None, derandomize=True)


@st.composite
def numbers(draw):
    groups = draw(st.sampled_from([["415", "555", "0134"], ["555", "0134"], ["4111", "2222", "3333", "4444"]]))
    zero = ord(draw(st.sampled_from(ZEROS)))
    return draw(st.sampled_from(GAPS)).join("".join(chr(zero + int(digit)) for digit in group) for group in groups)


prose = st.lists(st.sampled_from(PROSE), max_size=4).map(" ".join)


def digits_of(text):
    return "".join(str(int(each)) for each in text if each.isdecimal())


def through_a_call(text, arguments, rules=tuple(KINDS)):
    call = {"type": "function", "function": {"name": "contact", "arguments": arguments}}
    turns = [{"role": "user", "content": text}, {"role": "assistant", "tool_calls": [call]}]
    asked, answered = Replacer(rules, KEY).replace(parse_example({"messages": turns}))["messages"]
    return asked["content"], answered["tool_calls"][0]["function"]["arguments"]


@generated
@given(prose, numbers(), prose)
def test_a_number_is_hidden_in_any_spelling_and_the_text_around_it_stays(before, number, after):
    before, after = before + " on ", ", " + after
    text = before + number + after
    asked, arguments = through_a_call(text, json.dumps({"note": text}))
    assert json.loads(arguments) == {"note": asked}
    assert asked.startswith(before) and asked.endswith(after)
    fake = asked[len(before) : -len(after)]
    assert re.sub(r"\d", "0", fake) == re.sub(r"\d", "0", number)
    assert sum(old != new for old, new in zip(digits_of(number), digits_of(fake), strict=True)) >= 3
    assert digits_of(fake)[-4:] != digits_of(number)[-4:]


@generated
@given(prose, prose)
def test_a_text_without_secrets_stays(one, other):
    one += "?"  # an empty question is no example
    assert through_a_call(one, json.dumps({"note": other})) == (one, json.dumps({"note": other}))


@pytest.mark.parametrize("address", ["j\u00fcrgen@example.de", "jose\u0301@example.com", "ann\uff20example\uff0ecom"])
def test_an_address_is_hidden_in_escapes_and_keys(address):
    asked, arguments = through_a_call(f"Tell {address}", json.dumps({"to": f"Dear\n{address}", address: 1}))
    fake = asked.removeprefix("Tell ")
    assert fake[:3] != address[:3] and "example" not in fake
    assert json.loads(arguments) == {"to": f"Dear\n{fake}", fake: 1}
    asked, arguments = through_a_call(f"Tell {address}", {address: {"role": address}})
    assert arguments == {asked[5:]: {"role": asked[5:]}} and "example" not in asked


@pytest.mark.parametrize("number", [4155550134, 4111222233334444])
def test_a_number_is_hidden_as_a_float(number):
    assert through_a_call("Ring", {"to": float(number), "kg": 2.5})[1]["to"] != number
    assert json.loads(through_a_call("Ring", json.dumps({"to": float(number)}))[1])["to"] != number


@pytest.mark.parametrize(
    ("before", "secret", "after"),
    [("1. ", "555-0134", ""), ("", "555-0134", ". 12 boxes"), ("2027-01-05 ", "4111 2222 3333 4444", " 08:15"),
     ("51.507351 ", "555-0134", ""), ("", "415.5550134", ""),
     ("+", "1.4155550134", ""), ("", "555-0134", " 2027-01-05"), ("\u8bf7\u8054\u7cfb", "ann@example", ".com\u8c22")],
)  # fmt: skip
def test_what_touches_a_secret_stays(before, secret, after):
    text, _ = replaced(before + secret + after)
    assert text.startswith(before) and text.endswith(after) and secret[-4:] not in text


@pytest.mark.parametrize("card", ["4111222233334444", "4111 2222 3333 4444"])
def test_a_card_straight_after_a_word_is_hidden(card):
    assert "2222" not in replaced(f"card no{card}", rules=["card"])[0]


def test_no_part_of_a_card_is_left_beside_another_number():
    assert "4444" not in replaced("Order 23456 4111 2222 3333 4444", rules=["card"])[0]


def customers(text):
    return [name for name in ("Ed", "Ann", "Tom", "Okafor", "J\u00fcrgen", "\u5f20\u4f1f") if name in text]


RULES = [customers, r"account (?P<secret>\d+)", r"KF-\d{6}", "email"]
ASKED = "Ed, Ann, Tom, Okafor, J\u00fcrgen, \u5f20\u4f1f, account 12, KF-123456, help@desk.com"


@pytest.mark.parametrize(
    "answer",
    ["crushed", "CRUSHED", "cannot", "tomorrow", "an n", "120 kg", "3.12", "12:30", "2027-01-12", "1 2", "help desk"],
)
def test_a_word_or_a_number_that_only_holds_a_secret_s_letters_stays(answer):
    assert replaced(ASKED, answer, RULES)[1] == answer


def whole_names(text):
    return [name for name in customers(text) if re.search(rf"{re.escape(name)}s?(?![a-z])", text)]


@pytest.mark.parametrize("word", ["Tomorrow", "Annual", "Edge"])
def test_a_word_is_neither_trained_nor_garbled_if_a_function_finds_a_name_in_it_since_it_may_be_a_user_name(word):
    with pytest.raises(Unusable, match="customers finds a secret inside a longer word"):
        replaced(f"Ed, Ann, Tom: {word}", word, [customers])


@pytest.mark.parametrize("finder", [whole_names, re.compile(r"\b(?:Ed|Ann|Tom)\b").findall])
@pytest.mark.parametrize("answer", ["Tomorrow", "Annual", "Edge crushed"])
def test_an_example_with_a_word_that_begins_like_a_name_is_trained_with_that_word(answer, finder):
    asked, answered = replaced(f"Ed, Ann, Tom: {answer}", answer, [finder])
    assert answered == answer and asked.endswith(answer) and not asked.startswith("Ed, Ann, Tom")


@pytest.mark.parametrize("text", ["the Okafors", "Ann_Lee", "userTom", "\u8bf7\u5f20\u4f1f\u6765"])
def test_the_narrower_function_hides_a_name_wherever_no_word_goes_on_from_it(text):
    assert not customers(replaced(text, "Yes", [whole_names])[0])


@pytest.mark.parametrize(
    ("text", "finder"),
    [("Ask Tomsmith", re.compile("Tom(?=smith)").findall), ("pin 447199", re.compile(r"\d{4}").findall),
     ("userbob", re.compile("(?<=user)[a-z]+").findall), ("ref 994471", re.compile(r"(?<=99)\d{4}").findall)],
)  # fmt: skip
def test_an_example_is_not_trained_with_a_secret_that_a_function_finds_inside_a_word(text, finder):
    with pytest.raises(Unusable, match="inside a longer word"):
        replaced(text, "Yes", [finder])


@pytest.mark.parametrize("text", ["Ask Tomsmith", "Tom logs in as Tomsmith"])
def test_a_listed_name_is_not_trained_inside_a_longer_name(text):
    with suppress(Unusable):
        assert "Tom" not in replaced(text, "Yes", [customers])[0]


@pytest.mark.parametrize(
    ("secret", "after"), [("4111222233334444", ".123"), ("annlee", "\u5f20@example.com")], ids=["card", "address"]
)
def test_a_card_before_its_code_and_an_address_in_two_scripts_are_hidden(secret, after):
    assert secret[:6] not in replaced(f"It is {secret}{after} now")[0]


@pytest.mark.parametrize(
    "answer",
    ["ED", "Ann's", "call_tom", "callAnnNow", "the Okafors", "Ju\u0308rgen", "J\\u00fcrgen", '"Hi\\nann"', "no. 12.",
     "\u8bf7\u5f20\u4f1f\u6765", "kf123456", "KF\u2011123456", "HELP@DESK.COM"],
)  # fmt: skip
def test_a_secret_is_replaced_wherever_it_is_mentioned(answer):
    assert replaced(ASKED, answer, RULES)[1] != answer


@pytest.mark.parametrize(
    "unit", ["1", "1 ", "1. ", "1.5 ", " ", "(", "a", "a.", "a@", "@a.", "\\", "\\n", "\u0301", "1, "]
)
def test_the_work_on_a_hostile_line_grows_with_its_length(unit):
    def seconds(length):
        lengths = ", ".join("1" * count for count in range(7, 200))
        started = time.process_time()
        with suppress(Unusable):
            replaced(f"1{unit * (length // len(unit))}x", lengths)
        return time.process_time() - started

    assert seconds(80_000) < 24 * seconds(10_000) + 1


@pytest.mark.parametrize(
    ("secret", "mention", "other"),
    [("Smith", "the Smiths", "blacksmiths"), ("Ann", "Anns Paket", "Annual"), ("Okafor", "OKAFORS", "okafornia"),
     ("New", "the News", "news"), ("Ann Lee", "annlee", "ann, lee"), ("Ann Lee", "ann.lee", "joannlee"),
     ("ab12", "userab12", "ab1")],
)  # fmt: skip
def test_a_short_secret_is_hidden_with_an_ending_and_in_a_user_s_name(secret, mention, other):
    rules = [lambda text: [secret] * (secret in text)]
    assert replaced(f"Tell {secret}.", mention, rules)[1] != mention
    if other == "Annual":  # which these rules skip: see SKIPPED
        rules = [re.compile(rf"\b{secret}\b").findall]
    assert replaced(f"Tell {secret}.", other, rules)[1] == other


@pytest.mark.parametrize(
    ("secret", "after"),
    [("4111 2222 3333 4444", " 12/27"), ("4111 2222 3333 4444", " - 250 EUR"), ("555-0134", " (2 boxes)"),
     ("(415) 555-0134", " 3 times")],
)  # fmt: skip
def test_a_count_after_a_whole_number_stays(secret, after):
    text, _ = replaced(secret + after)
    assert text.endswith(after) and secret[-4:] not in text


@pytest.mark.parametrize(
    "secret", ["+33 6 12 34 56 78", "0612-345 678", "+49 30 1234567-89", "4111 2222 3333 4444 555"]
)
def test_a_number_s_own_last_digits_are_hidden(secret):
    assert len({replaced(f"{day}: on {secret} please")[0][-9:] for day in ("Mon", "Tue", "Wed")}) > 1


@pytest.mark.parametrize(
    ("kind", "text"),
    [*(("phone", each) for each in (
        "0171/123456", "030 / 123456", "+49 171/123 456", "415/555-0134", "06/12/34/56/78", "415-555-\n0134",
        "555-\r\n0134", "(415)\n555 0134", "+1 415 555\n> 0134", "Tel0171123456", "x415-555-0134")),
     *(("card", each) for each in ("4111/2222/3333/4444", "4111 2222\n3333 4444", "3782-\n822463-10005"))],
)  # fmt: skip
def test_every_digit_of_a_number_is_hidden_across_a_slash_or_a_line_break_and_after_a_word(kind, text):
    fakes = [replaced(f"{day}: {text} please", rules=[kind])[0][3:-7] for day in "abcdefgh"]
    assert {re.sub(r"\d", "0", fake) for fake in fakes} == {re.sub(r"\d", "0", text)}
    assert all(len(set(drawn)) > 1 for drawn in zip(*map(digits_of, fakes), strict=True))


@pytest.mark.parametrize(
    "text",
    ["1998-2002", "1455\u20131536", "2023/2024", "1920/1080", "120\n340\n560", "2019\n2020\n2021\n2022", "05/01/27",
     "0.0125/10000", "KF1234567"],
)  # fmt: skip
def test_years_ratios_and_columns_of_numbers_stay(text):
    assert replaced(f"It was {text} then")[0] == f"It was {text} then"


@pytest.mark.parametrize("role", ["ann@example.com", {"description": "ask ann@example.com"}])
def test_text_below_a_key_named_role_is_searched(role):
    tool = {"type": "function", "function": {"name": "add", "parameters": {"properties": {"role": role}}}}
    turns = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "Yes"}]
    for more in {"tools": [tool]}, {"chat_template_kwargs": {"role": role}}:
        assert "ann@" in str(example := parse_example({"messages": turns} | more))
        assert "ann@" not in str(Replacer(KINDS, KEY).replace(example))


@pytest.mark.parametrize(("digits", "is_kept"), [("1914-1918", True), ("2034-1567", False), ("2075 - 2013", False)])
def test_two_years_are_a_range_and_no_phone_number_only_if_the_later_is_last(digits, is_kept):
    assert (digits in Replacer(["phone"], bytes(32)).replace({"text": f"It is {digits} there."}, 0)["text"]) == is_kept


def test_a_rule_that_repeats_too_often_to_compile_is_refused_in_one_line():
    with pytest.raises(UserError, match="not a regular expression"):
        Replacer(["a{99999999999}"])


@pytest.mark.parametrize(
    "text",
    ["01.01.2027-05.01.2027", "2027/01/01-2027/01/05", "12. 11. 2027", "January 4 2027 10 am", "Sept. 14 2027 9PM"],
)
def test_a_range_of_dates_a_spaced_date_and_a_date_before_its_hour_stay(text):
    assert replaced(f"It was {text} then")[0] == f"It was {text} then"


@pytest.mark.parametrize(
    "text",
    ["030. 12. 11. 2027", "12. 11. 2027. 345", "+49 12. 11. 2027", "April 20 1934 5678", "234 56 10 am Montag",
     "04.01.27 14.30", "2345.6789"],
)  # fmt: skip
def test_a_phone_number_that_is_partly_like_a_date_or_a_decimal_is_hidden_whole(text):
    fakes = [digits_of(replaced(f"{day}: ring {text}")[0]) for day in "abcdefgh"]
    assert all(len(set(drawn)) > 1 for drawn in zip(*fakes, strict=True))

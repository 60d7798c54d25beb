"""A line that 0.2.0 or 0.3.0 saved is known by the same digest, whatever it is now taken to mean."""

import pytest

from fleettune.device.examples.digest import digest_of
from fleettune.model.fields import Fields

PAIR = {"prompt": "Wet?", "completion": "No"}
ASKED = {"role": "user", "content": "Wet?"}
ANSWER = {"role": "assistant", "content": "No"}


@pytest.mark.parametrize(
    ("line", "digest", "was_taken_by_0_3"),
    [
        (PAIR | {"thumbs": "down"}, 0x690B6910E2F7A993, True),
        (PAIR | {"verdict": "down", "correction": "Yes"}, 0x690B6910E2F7A993, True),
        (PAIR | {"remark": "It rained all day."}, 0x690B6910E2F7A993, False),
        (PAIR | {"context": "It rained."}, None, False),
        (PAIR | {"label": False}, None, False),
        ({"prompt": "Wet?", "chosen": "No", "rejected": "Yes"}, None, False),
        ({"text": "Wet?", "url": "a.html"}, 0x0DB90872529E6B2F, True),
        ({"text": "Wet?", "intent": "No"}, None, False),
        ({"prompt": str([ASKED]), "completion": str([ANSWER])}, 0x4AFE84561B47874B, True),
        ({"messages": [ASKED | {"content": ["Is it", "wet?"]}, ANSWER | {"tool_calls": []}]}, 0x816D3E3BB8CC53CE, True),
        (
            {"messages": [ASKED, ANSWER | {"trainable": False}, ASKED, ANSWER], "tools": {"name": "weigh"}},
            0x79DEBFEF3A86BB88,
            True,
        ),
        ({"messages": [ASKED | {"images": ["a.jpg"]}, ANSWER]}, None, False),
    ],
)
def test_stored_fields_give_just_the_lines_that_their_release_took_with_todays_digests(line, digest, was_taken_by_0_3):
    """The figures are those that release 0.3.0 gave. `digest` is None where 0.2.0 too refused the line."""
    readings = Fields.as_stored("{}"), Fields.as_stored("[3, {}]"), Fields()
    in_0_2, in_0_3, today = (each.example_in(line) for each in readings)
    assert (in_0_2 and digest_of(in_0_2)) == digest
    assert in_0_3 == (in_0_2 if was_taken_by_0_3 else None)
    assert today and in_0_2 in (None, today)

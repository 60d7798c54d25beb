"""The advice for a conversation that the model's template cannot write in full works for one that is queued too."""

from tests.support.checking import jsonl
from tests.support.site import running_site


def test_a_devices_field_option_reaches_the_tools_and_reasoning_of_examples_in_its_queue(tmp_path):
    answer = {"role": "assistant", "content": "No.", "thinking": "It was indoors."}
    asked = ({"role": "user", "content": f"Is parcel {number} wet?"} for number in range(24))
    lines = [{"messages": [each, answer], "tools": [{"name": "weigh"}]} for each in asked]
    (tmp_path / "chats.jsonl").write_bytes(jsonl(*lines))
    (tmp_path / "a").mkdir()
    with running_site(tmp_path) as site:
        site.device("a", "--field", "tools=", "--field", "thinking=")
        site.run("add", "chats.jsonl", "--state", "a/.fleettune")
        assert site.json("open", "--wait")["examples"] == 24

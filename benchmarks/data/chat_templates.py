"""Our rendering of many real chat templates against transformers', such as those in TRL's `chat_templates` folder.

python -m benchmarks.data.chat_templates FOLDER
"""

import json
import re
import sys
from collections import Counter
from pathlib import Path

from jinja2 import TemplateError
from transformers.utils.chat_template_utils import render_jinja_template

from fleettune.model.chat import ChatTemplate, LostTurn

TOKENS = {"bos_token": "<s>", "eos_token": "</s>"}
CALL = {"type": "function", "id": "abcdefghi", "function": {"name": "f", "arguments": {"a": 1}}}


def say(*contents: str) -> list[dict]:
    return [{"role": ("user", "assistant")[index % 2], "content": text} for index, text in enumerate(contents)]


CONVERSATIONS = [
    say("Hi there", "Hello you"),
    [{"role": "system", "content": "Be brief"}, *say("Hi", "Hello", "Wet?", "Yes é", "Sure?", "Yes")],
    [
        *say("Hi"),
        {"role": "assistant", "content": "", "tool_calls": [CALL]},
        {"role": "tool", "name": "f", "tool_call_id": "abcdefghi", "content": "12"},
        {"role": "assistant", "content": "It is 12"},
    ],
]


def compare(template: str, messages: list[dict]) -> dict[str, bool]:
    def ours(template: str) -> tuple[str, list[tuple[int, int]]]:
        answers = [index for index, turn in enumerate(messages) if turn["role"] == "assistant"]
        return ChatTemplate({"chat_template": template, **TOKENS}).render(messages, answers, {"tools": None})

    is_marked = "endgeneration" in template
    try:
        [wanted], marks = render_jinja_template(
            [messages], chat_template=template, return_assistant_tokens_mask=is_marked, **TOKENS
        )
    except (TemplateError, TypeError, ValueError):
        return {}
    try:
        text, spans = ours(template)
    except LostTurn:
        return {"loses_a_turn": True}
    same = {"rendered": True, "same_text": text == wanted}
    if is_marked:
        bare = re.sub(r"\{%(-?)\s*generation", r"{%\1 if true", template).replace("endgeneration", "endif")
        return same | {"marked": True, "same_spans": spans == marks[0], "same_without_marks": ours(bare)[1] == spans}
    turns = [text[start:end] for start, end in spans]
    answers = [message["content"] for message in messages if message["role"] == "assistant"]
    asked = [message["content"] for message in messages if message["role"] in ("user", "system")]
    is_right = all(answer in turn or answer not in text for answer, turn in zip(answers, turns, strict=True))
    return same | {"unmarked": True, "only_the_answers": is_right and not any(x in "".join(turns) for x in asked)}


if __name__ == "__main__":
    tally = Counter[str]()
    for path in Path(sys.argv[1]).glob("*.jinja"):
        tally["templates"] += 1
        for conversation in CONVERSATIONS:
            tally.update({name: int(holds) for name, holds in compare(path.read_text(), conversation).items()})
    print(json.dumps(tally))

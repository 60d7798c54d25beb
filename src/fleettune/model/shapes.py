"""The shapes that an example may have: those that TRL's `SFTTrainer` takes."""

import json
from collections.abc import Mapping
from typing import Any

Example = dict[str, Any]
"""Either `prompt` and `completion`; or `text`; or `messages`, of which the first `prompt_turns` are not scored."""
Message = Mapping[str, Any]

SHAPES = '"messages" with an assistant\'s turn, or "prompt" and "completion", or "text"'
_SHAREGPT_ROLES = {"human": "user", "gpt": "assistant"}


def example_of(record: object) -> Example | None:
    """The fields that are trained on, and the `id` if there is one. None if the record is not an example."""
    if isinstance(record, tuple | list) and len(record) == 2:
        record = {"prompt": record[0], "completion": record[1]}
    if not isinstance(record, Mapping):
        return None
    example = _trained_fields(record)
    return example | {"id": str(record["id"])} if example and "id" in record else example


def texts_of(example: Example) -> tuple[str, str]:
    """Roughly what was asked, and what was answered last."""
    if "messages" not in example:
        return ("", example["text"]) if "text" in example else (example["prompt"], example["completion"])
    texts = [content if isinstance(content := turn.get("content"), str) else "" for turn in example["messages"]]
    last = max(index for index, turn in enumerate(example["messages"]) if turn["role"] == "assistant")
    return "\n".join(texts[:last]), texts[last]


def _trained_fields(record: Mapping[str, Any]) -> Example | None:
    match record:
        case {"prompt": str(prompt), "completion": str(completion)}:
            return {"prompt": prompt, "completion": completion}
        case {"prompt": list(prompt), "completion": list(completion)}:
            return _conversation(prompt, completion, record)
        case {"messages": list(messages)} | {"conversations": list(messages)}:
            return _conversation([], messages, record)
        case {"text": str(text)} if text:
            return {"text": text}
    return None


def _conversation(prompt: list[Any], rest: list[Any], record: Mapping[str, Any]) -> Example | None:
    messages = [message for turn in prompt + rest if (message := _message(turn))]
    if len(messages) < len(prompt + rest) or all(turn["role"] != "assistant" for turn in messages[len(prompt) :]):
        return None
    tools, options = record.get("tools"), record.get("chat_template_kwargs") or {}
    try:
        options = {"tools": (json.loads(tools) if isinstance(tools, str) else tools) or None, **options}
    except (ValueError, TypeError):
        return None
    return {"messages": messages, "prompt_turns": len(prompt), "options": options}


def _message(turn: Any) -> Message | None:
    match turn:
        case {"role": str(), "content": str() | list()} | {"role": "assistant", "tool_calls": list()}:
            return dict(turn)
        case {"from": str(role), "value": str(content)}:
            return {"role": _SHAREGPT_ROLES.get(role, role), "content": content}
    return None

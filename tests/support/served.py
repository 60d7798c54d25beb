"""Holds the tokens of a conversation to the prompts that transformers would serve for its turns."""

import json
import random
import re
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers

from fleettune.model.base import SMALL_MODEL
from fleettune.model.batch import sequences_of
from fleettune.model.shapes import parse_example
from fleettune.model.tokens import Encoded, Encoder

ASKED = ["Where is box 7?", "  Is it wet?\n", "Et après ?", "Which desk?", "42"]
ANSWERS = ["drying room", "In Leeds.", "7 crates", "très mouillé", " claims desk\n", '{"bay": 3}', "No"]
THOUGHTS = ["Damp card tears.", "A claim is due."]
RESULTS = ["12 kg", "dry"]
KINDS = ["plain", "system", "reasoning", "inline reasoning", "calls", "text beside calls", "no thinking", "unscored"]
TOOL = {
    "type": "function",
    "function": {
        "name": "weigh",
        "description": "Weighs a parcel",
        "parameters": {"type": "object", "properties": {"code": {"type": "string", "description": "Its code"}}},
    },
}
_CONTROL_TOKEN = re.compile(r"<[|\uff5c][^<>\s]+>|<[^<>\s]+[|\uff5c]>|<\w+_of_\w+>|\[/?[A-Z_]{4,}\]")


def with_template(folder: Path, template: str, has_pieces: bool = False) -> Path:
    """A tokenizer with the template's control tokens. It is the small model's, or puts a space first as Llama 2's."""
    folder.mkdir()
    tokenizer = _pieces() if has_pieces else Tokenizer.from_file(str(SMALL_MODEL / "tokenizer.json"))
    tokenizer.add_special_tokens(["<s>", "<|endoftext|>", *sorted(set(_CONTROL_TOKEN.findall(template)))])
    tokenizer.save(str(folder / "tokenizer.json"))
    config = json.loads((SMALL_MODEL / "config.json").read_text())
    config |= {"vocab_size": tokenizer.get_vocab_size(), "eos_token_id": tokenizer.token_to_id("<|endoftext|>")}
    (folder / "config.json").write_text(json.dumps(config))
    settings = {"tokenizer_class": "TokenizersBackend", "bos_token": "<s>", "eos_token": "<|endoftext|>"}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings))
    (folder / "chat_template.jinja").write_text(template)
    return folder


def _pieces() -> Tokenizer:
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first", split=False)
    tokenizer.decoder = decoders.Metaspace(prepend_scheme="never")
    alphabet = [*map(chr, range(33, 127)), *"\néè"]
    trainer = trainers.BpeTrainer(vocab_size=200, initial_alphabet=alphabet, show_progress=False)
    tokenizer.train_from_iterator([f"a: {each}" for each in (*ASKED, *ANSWERS, *THOUGHTS)], trainer)
    return tokenizer


def conversation(kind: str, exchanges: int, dice: random.Random) -> dict:
    messages = [{"role": "system", "content": "Be brief."}] if kind == "system" else []
    for number in range(exchanges):
        messages.append({"role": "user", "content": dice.choice(ASKED)})
        if kind.endswith("calls"):
            name, function = f"call0000{number}", {"name": "weigh", "arguments": {"code": f"K{number}"}}
            calls = [{"type": "function", "id": name, "function": function}]
            messages.append({"role": "assistant", "content": "" if kind == "calls" else "Wait.", "tool_calls": calls})
            messages.append({"role": "tool", "name": "weigh", "tool_call_id": name, "content": dice.choice(RESULTS)})
        answer = {"role": "assistant", "content": dice.choice(ANSWERS)}
        if kind == "reasoning":
            answer["reasoning_content"] = dice.choice(THOUGHTS)
        if kind == "inline reasoning":
            answer["content"] = f"<think>\n{dice.choice(THOUGHTS)}\n</think>\n\n{answer['content']}"
        if kind == "unscored" and number == exchanges - 2:
            answer["weight"] = 0
        messages.append(answer)
    options = {"chat_template_kwargs": {"enable_thinking": False}} if kind == "no thinking" else {}
    return {"messages": messages, **options, **({"tools": [TOOL]} if kind.endswith("calls") else {})}


def scored_turns(encoded: Encoded) -> Iterator[tuple[list[int], list[int]]]:
    """Each run of scored ids, after all the ids that precede it."""
    for ids, answer, ignored, *_ in sequences_of(encoded.as_tokens()):
        first = len(ids) - answer
        for is_ignored, run in groupby(range(answer), ignored.__contains__):
            places = [first + place for place in run]
            if not is_ignored:
                yield ids[: places[0]].tolist(), ids[places].tolist()


def faults(encoder: Encoder, theirs, record: dict) -> set[str]:
    """How training differs from serving, given transformers' tokenizer. Raises `Unusable` if the line is skipped."""
    trained = sorted(scored_turns(encoder.encode_or_explain(parse_example(record))), key=lambda each: len(each[0]))
    messages, found = record["messages"], set()
    answers = [at for at, turn in enumerate(messages) if turn["role"] == "assistant" and turn.get("weight", 1)]
    options = {"tools": record.get("tools"), **record.get("chat_template_kwargs", {})}
    if len(trained) != len(answers):
        return {"another number of scored turns"}
    for index, (prompt, answer) in zip(answers, trained, strict=True):
        if prompt != theirs.apply_chat_template(messages[:index], add_generation_prompt=True, **options).input_ids:
            found.add("a prompt that is never served")
        turn, text = messages[index], theirs.decode(answer)
        said = [*re.split("</?think>", turn["content"]), turn.get("reasoning_content", "")]
        said += [x for call in turn.get("tool_calls", ()) for x in ("weigh", call["function"]["arguments"]["code"])]
        if not all(each.strip() in text for each in said):
            found.add("content that is not scored")
        if any(each.strip() in text for each in (*ASKED[:4], *RESULTS[:1], "Be brief.")):
            found.add("another's turn is scored")
        ends = [place for place, each in enumerate(answer) if each in encoder.end_ids()]
        if len(ends) != 1 or theirs.decode(answer[ends[0] + 1 :]).strip():
            found.add("an answer that does not end at its one end token")
    return found

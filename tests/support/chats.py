"""Conversations and chat templates, with their tokens by Fleettune and by transformers."""

import json

from tokenizers import Tokenizer
from tokenizers.processors import TemplateProcessing
from transformers import AutoTokenizer

from fleettune.model.base import SMALL_MODEL
from fleettune.model.batch import sequences_of
from fleettune.model.shapes import example_of
from fleettune.model.tokens import Encoder

HEADERS = """{{ bos_token }}{% if tools %}Tools: {{ tools | tojson }}
{% endif %}
{% for message in messages %}
    {% if message.role not in ('system', 'user', 'assistant') %}{{ raise_exception('no such role') }}{% endif %}
<{{ message.role }}>
    {% if message.role == 'assistant' %}
        {% generation %}{{ message.content | trim }}{{ eos_token }}{% endgeneration %}
    {% else %}
{{ message.content | trim }}
    {% endif %}
{% endfor %}
{% if add_generation_prompt %}<assistant>
{% endif %}"""


def say(*contents: str) -> list[dict]:
    return [{"role": ("user", "assistant")[index % 2], "content": text} for index, text in enumerate(contents)]


TOOLS = [{"type": "function", "function": {"name": "weigh", "description": "<é>"}}]


def model(folder, template: str | None):
    """The small model's tokenizer, with a start token."""
    folder.mkdir()
    config = json.loads((SMALL_MODEL / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | {"vocab_size": config["vocab_size"] + 1}))
    tokenizer = Tokenizer.from_file(str(SMALL_MODEL / "tokenizer.json"))
    tokenizer.add_special_tokens(["<s>"])
    tokenizer.post_processor = TemplateProcessing("<s> $A", special_tokens=[("<s>", tokenizer.token_to_id("<s>"))])
    tokenizer.save(str(folder / "tokenizer.json"))
    settings = {"tokenizer_class": "TokenizersBackend", "bos_token": "<s>", "eos_token": "<|endoftext|>"}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings))
    if template:
        (folder / "chat_template.jinja").write_text(template)
    return folder


def ours(folder, record, limit: int = 999) -> tuple[list[int], list[int]]:
    """The ids and the mask of the example's sequences, end to end, the earliest turn's first."""
    encoded, all_ids, mask = Encoder(folder, limit).encode_or_explain(example_of(record)), [], []
    for ids, answer, ignored, *_ in reversed(sequences_of(encoded.as_tokens())):
        all_ids += ids.tolist()
        mask += [0] * (len(ids) - answer) + [int(place not in ignored) for place in range(answer)]
    return all_ids, mask


def theirs(folder, messages, **options) -> tuple[list[int], list[int]]:
    tokenizer = AutoTokenizer.from_pretrained(folder)
    encoded = tokenizer.apply_chat_template(messages, return_assistant_tokens_mask=True, **options)
    return encoded["input_ids"], encoded["assistant_masks"]

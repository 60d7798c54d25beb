"""From an example's text to its tokens: the prompt, a new line, the completion, the eos, and nothing else."""

from pathlib import Path
from typing import NamedTuple

from tokenizers import Tokenizer

from fleettune.errors import UserError
from fleettune.model.config import ModelConfig
from fleettune.model.shapes import Example

DEFAULT_LIMIT = 192
MAX_TOKEN_CHARACTERS = 32
"""Text that is this many times longer than the token limit is cut before it is tokenized, to bound the memory."""


class Encoded(NamedTuple):
    ids: list[int]
    answer: int  # how many of the last ids are the completion and the eos
    trimmed: bool  # the start of the prompt did not fit


class Encoder:
    def __init__(self, folder: Path | str, limit: int = DEFAULT_LIMIT) -> None:
        self.limit = limit
        self._eos_id = ModelConfig.load(folder).eos_id
        path = Path(folder) / "tokenizer.json"
        try:
            self._tokenizer = Tokenizer.from_file(str(path))
        except Exception as error:  # the library raises nothing narrower
            raise UserError(f"Cannot read {path} ({error}): give a model folder with a fast tokenizer.") from error
        self._tokenizer.no_padding()
        self._tokenizer.no_truncation()

    def encode(self, prompt: str, completion: str) -> Encoded | None:
        """None if the completion leaves no room for a prompt, or the text is not valid Unicode."""
        try:
            prompt_ids, answer_ids = self._ids(prompt + "\n"), [*self._ids(completion), self._eos_id]
        except (TypeError, UnicodeError):  # JSON can spell half a surrogate pair
            return None
        room = self.limit - len(answer_ids)
        if room < 1 or not prompt_ids:
            return None
        return Encoded(prompt_ids[-room:] + answer_ids, len(answer_ids), trimmed=len(prompt_ids) > room)

    def encode_example(self, example: Example) -> Encoded | None:
        prompt, completion, longest = example["prompt"], example["completion"], MAX_TOKEN_CHARACTERS * self.limit
        encoded = self.encode(prompt[-longest:], completion) if len(completion) <= longest else None
        return encoded and encoded._replace(trimmed=encoded.trimmed or len(prompt) > longest)

    def prompt(self, text: str) -> list[int]:
        return self._ids(text + "\n")

    def decode(self, ids: list[int]) -> str:
        return self._tokenizer.decode(ids)

    def _ids(self, text: str) -> list[int]:
        return self._tokenizer.encode(text, add_special_tokens=False).ids

"""Swaps the secrets in an example for made-up ones of the same shape, before anything is computed from it."""

import hmac
import re
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from random import Random
from string import ascii_lowercase, digits
from typing import Any

from fleettune.device.examples.lines import digest_of
from fleettune.errors import UserError
from fleettune.model.shapes import Example
from fleettune.model.tokens import Unusable

Finder = Callable[[str], Iterable[str]]
"""Given a text, gives the secrets in it."""
Rule = str | re.Pattern[str] | Finder
"""A name from `KINDS`, a regular expression, or a function. In an expression, the group `secret` narrows the match."""

_START = r"(?:(?<![A-Za-z\d])|(?<=\\[nt]))"
_GAP = r"[ \u00a0.\u2010-\u2015-]"
_DATE = r"(?:19|20)\d\d[-./][01]?\d[-./][0-3]?\d|[0-3]?\d[-./][0-3]?\d[-./](?:19|20)\d\d"
KINDS = {
    # Seven digits or more. Dates, times and decimals are matched first, so as to pass over them.
    "phone": re.compile(
        rf"{_START}(?:(?:{_DATE}|\d\d?:\d\d|\d{{1,3}}\.\d{{5,}})(?![.-]?\d)"
        rf"|(?P<secret>\d(?:(?:\)?{_GAP}?\(?| - )\d){{6,}}(?!\d|:\d\d)))"
    ),
    # The last label, such as .com, stays.
    "email": re.compile(r"(?<![\w.+%'-])[\w.+%'-]+@[\w-]+(?:\.[\w-]+)*(?=\.[^\W\d_]{2,})"),
    "card": re.compile(rf"{_START}[2-6](?:{_GAP}?\d){{12,18}}(?!\d)"),
}
MOST_SECRETS = 500
"""The most secrets in one example. The work grows with their square."""


class Replacer:
    def __init__(self, rules: Iterable[Rule] = (), key: bytes = b"") -> None:
        """Whoever knows the `key` can test a guess at a secret against its replacement."""
        self._key = key
        self._finders = list(map(_named_finder, rules))
        self.names = sorted({name for name, _ in self._finders})

    def find(self, example: Example) -> dict[str, str]:
        """Each secret, and the name of the last rule that found it."""
        texts = _texts(example) if self._finders else []
        return {
            secret: name for name, finder in self._finders for text in texts for secret in _found_by(finder, name, text)
        }

    def replace(self, example: Example, copy: int = 0) -> Example:
        """A secret that is found anywhere in the example is replaced everywhere in it.

        Each example, and each `copy` of one, has replacements of its own. They are the same at every reading, or the
        example would pass for a new one, and enter a second fingerprint.
        """
        if not (secrets := self.find(example)):
            return example
        if len(secrets) > MOST_SECRETS:
            raise Unusable("it has too many secrets to replace")
        rng = Random(hmac.digest(self._key, b"%d/%d" % (digest_of(example), copy), "sha256"))
        return example | _mapped(_content(example), partial(_swap, _made_up(secrets, rng)))


def _named_finder(rule: Rule) -> tuple[str, Finder]:
    if callable(rule):
        return getattr(rule, "__name__", type(rule).__name__), rule
    if isinstance(rule, str) and rule not in KINDS and re.fullmatch(r"[\w ,]*", rule):
        raise UserError(
            f"There is no kind of secret named {rule!r}: choose from {', '.join(KINDS)}, or give a pattern."
        )
    try:
        pattern = KINDS.get(rule) or re.compile(rule) if isinstance(rule, str) else rule
    except re.error as error:
        raise UserError(f"{rule!r} is not a regular expression ({error}): correct it.") from None
    group = "secret" if "secret" in pattern.groupindex else 0
    name = rule if isinstance(rule, str) else rule.pattern
    return name, lambda text: (match[group] or "" for match in pattern.finditer(text))


def _found_by(finder: Finder, name: str, text: str) -> list[str]:
    """An example that cannot be searched is not trained."""
    try:
        found = finder(text)
        secrets = None if isinstance(found, str) else [secret for secret in found if _essence(secret)]
    except Exception as error:  # the application's own code, whose message may quote the text
        raise Unusable(f"the function {name} raised {type(error).__name__}") from None
    if secrets is None or not all(secret in text for secret in secrets):
        raise Unusable(f"the function {name} must return a list of the secrets, as they stand in the text")
    return secrets


def _essence(secret: str) -> str:
    """What stays the same however the secret is spaced or capitalised."""
    return "".join(character.lower()[0] for character in secret if character.isalnum())


def _made_up(secrets: Iterable[str], rng: Random) -> dict[str, str]:
    """New letters and digits for each secret, shortest first. One inside another, as with a dialling code, stays so."""
    fakes = dict[str, str]()
    essences = sorted(((_essence(secret), secret) for secret in secrets), key=lambda pair: (len(pair[0]), pair))
    for essence in dict(essences):
        # A number's first digit stays non-zero if it was, since it may be a JSON number.
        fake = "".join(
            rng.choice(digits[place == 0 and old != "0" :] if old.isdigit() else ascii_lowercase)
            for place, old in enumerate(essence)
        )
        for inner, inner_fake in fakes.items():
            for match in re.finditer(re.escape(inner), essence) if inner in essence else ():
                fake = fake[: match.start()] + inner_fake + fake[match.end() :]
        fakes[essence] = fake
    return {secret: fakes[essence] for essence, secret in essences}


def _swap(fakes: Mapping[str, str], text: str) -> str:
    characters = list(text)
    for secret, fake in fakes.items():
        for match in re.finditer(re.escape(secret), text, re.IGNORECASE):
            places = (place for place in range(*match.span()) if text[place].isalnum())
            for place, new in zip(places, fake, strict=False):
                characters[place] = new.upper() if text[place].isupper() else new
    return "".join(characters)


def _content(example: Example) -> Example:
    return {key: value for key, value in example.items() if key not in ("id", "prompt_turns")}


def _texts(example: Example) -> list[str]:
    texts = list[str]()

    def note(text: str) -> str:
        texts.append(text)
        return text

    _mapped(_content(example), note)
    return texts


def _mapped(value: Any, change: Callable[[str], str]) -> Any:
    """The value with every text changed, down to the arguments of a call to a tool."""
    match value:
        case str():
            return change(value)
        case int() if not isinstance(value, bool):
            return int(change(str(value)))
        case list() | tuple():
            return [_mapped(each, change) for each in value]
        case Mapping():
            return {key: each if key == "role" else _mapped(each, change) for key, each in value.items()}
    return value

"""Swaps the secrets in an example for made-up ones of the same shape, before anything is computed from it."""

import hashlib
import hmac
import re
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from random import Random
from string import ascii_lowercase, digits
from typing import Any

from fleettune.device.examples.digest import digest_of
from fleettune.device.examples.secret_kinds import DATE_OR_TIME, KINDS, Span, phones_in
from fleettune.device.examples.spelling import Spelling
from fleettune.errors import UserError
from fleettune.model.shapes import Example
from fleettune.model.tokens import Unusable
from fleettune.wire.calls import LONGEST_RULE_LABEL

Finder = Callable[[str], Iterable[str]]
"""Given a text, gives the secrets in it."""
Rule = str | re.Pattern[str] | Finder
"""A name from `KINDS`, a regular expression, or a function. In an expression, the group `secret` narrows the match."""
Changes = dict[str, bool]
"""The label of each rule that has changed an example, and whether that was in an answer that is no copy."""
_Search = Callable[[Spelling], Iterator[Span | str]]
"""Gives each secret's place in the plain text, or the secret itself where a rule knows no place."""

MOST_SECRETS, MOST_CHARACTERS = 500, 100_000
"""The most secrets in one example, and their greatest length together. The work grows with the product."""
NEAR_MISSES = 20
"""How many times its own length of a text may look like a secret and be none, which bounds the work."""
_TOO_MANY = "it has too many secrets to replace"
LONG_NAME, LONG_NUMBER, SHORT_NUMBER = 6, 7, 4
"""A long secret is not part of another word or number by chance. A short number may be part of a date or a sum."""
_FRAME = {"system", "prompt", "completion", "text", "messages", "options", "tools", "role", "content", "tool_calls"}
_FRAME |= {"type", "function", "name", "arguments", "id", "tool_call_id", "description", "parameters", "properties"}
"""The keys that templates look for."""
_ROLES = ("system", "developer", "user", "assistant", "tool")
_PHONES_IN = "phone:"
"""Begins the rule for the phone numbers of some regions, as in `phone:US,GB`."""
_NAMES = re.compile(r"[\w\s,;:/&-]*|(?i:[\W_]*+(?:(?:phone|e-?mail|card)s?[\W_]*+)+)")
"""A rule of plain words, or of the kinds' names, was meant as a name. As a pattern it would find no secret."""


class Replacer:
    def __init__(self, rules: Iterable[Rule] = (), key: bytes = b"") -> None:
        """Whoever knows the `key` can test a guess at a secret against its replacement."""
        self.rules, self._key = list(rules), key
        self._searches = list(map(_named_search, self.rules))
        self._labels = {name: label_of(rule) for (name, _), rule in zip(self._searches, self.rules, strict=True)}

    def find(self, example: Example) -> dict[str, str]:
        """Each secret in its plain spelling, and the name of the last rule that found it."""
        return self._search(example)[0]

    def replace(self, example: Example, copy: int = 0) -> Example:
        """A secret that is found anywhere in the example is replaced everywhere in it.

        Each example, and each `copy` of one, has replacements of its own. They are the same at every reading, or the
        example would pass for a new one, and enter a second fingerprint.
        """
        return self.replace_and_tell(example, copy)[0]

    def replace_and_tell(self, example: Example, copy: int = 0) -> tuple[Example, Changes]:
        """As `replace`, and says what each rule has changed."""
        secrets, places = self._search(example)
        if not secrets:
            return example, {}
        if len(secrets) > MOST_SECRETS or sum(map(len, secrets)) > MOST_CHARACTERS:
            raise Unusable(_TOO_MANY)
        seed = hmac.digest(self._key, b"%d/%d" % (digest_of(example), copy), "sha256")
        essences = {secret: _essence(secret) for secret in sorted(secrets)}
        essences = dict(sorted(essences.items(), key=lambda pair: len(pair[1])))
        fakes = _made_up(essences.values(), seed)
        swapped = {text.written: _swap(text, spans, essences, fakes) for text, spans in places.items()}
        self._check_none_is_left(swapped.values(), secrets)
        replaced = example | _mapped(_content(example), swapped.__getitem__)
        changes = {self._labels[name]: False for name in secrets.values()}
        for secret in _only_in_answers(example, replaced, essences):
            changes[self._labels[secrets[secret]]] = True
        return replaced, changes

    def _check_none_is_left(self, texts: Iterable[str], secrets: Mapping[str, str]) -> None:
        """A function gives no places. If it finds Tom in a longer word, nothing tells Tomsmith from Tomorrow."""
        for text in map(Spelling, texts):
            for name, search in self._searches if any(secret in text.plain for secret in secrets) else ():
                if any(isinstance(found, str) and _plainly(found) in secrets for found in search(text)):
                    raise Unusable(f"{name} finds a secret inside a longer word or number (have it give whole ones)")

    def _search(self, example: Example) -> tuple[dict[str, str], dict[Spelling, list[Span]]]:
        if not self._searches:
            return {}, {}
        places: dict[Spelling, list[Span]] = {Spelling(text): [] for text in _texts(example)}
        secrets = {}
        for name, search in self._searches:
            for text, spans in places.items():
                for found in search(text):
                    if isinstance(found, str):
                        secrets[_plainly(found)] = name
                    else:
                        secrets[_trimmed(text.plain[slice(*found)])] = name
                        spans.append(found)
        secrets.pop("", None)
        return secrets, places


def label_of(rule: Rule) -> str:
    """What the servers and the operator call a rule. A pattern may spell out its secret, so it goes by a short hash."""
    name, _ = _named_search(rule)
    if callable(rule):
        return re.sub(r"\W", "", name, flags=re.ASCII)[:LONGEST_RULE_LABEL] or "function"
    return name if name in KINDS else f"pattern-{hashlib.sha256(ascii(name).encode()).hexdigest()[:4]}"


def in_regions(rules: Iterable[str], regions: Sequence[str]) -> list[str]:
    """The same rules, of which `phone` takes only the numbers of these regions, if any are given."""
    return [_PHONES_IN + ",".join(regions) if regions and rule == "phone" else rule for rule in rules]


def _only_in_answers(example: Example, replaced: Example, essences: Mapping[str, str]) -> list[str]:
    """The secrets that were replaced in an answer, and that nothing before that answer has. Plain text has none."""
    if "text" in example:
        return []
    (turns, scored), (new_turns, _) = _turns(example), _turns(replaced)
    before, found = _letters_of({key: example.get(key) for key in ("system", "options", "tools")}), []
    for at, (turn, new_turn) in enumerate(zip(turns, new_turns, strict=True)):
        letters = _letters_of(turn)
        if at in scored and turn != new_turn:
            known = [essence for essence in essences.values() if essence in before]
            left = _letters_of(new_turn)
            changed = (secret for secret, essence in essences.items() if letters.count(essence) > left.count(essence))
            found += [secret for secret in changed if not any(each in essences[secret] for each in known)]
        before += letters
    return found


def _turns(example: Example) -> tuple[list[Any], Sequence[int]]:
    """Its prompts and answers in their order, and the places of the answers that are scored."""
    if "messages" not in example:
        return [example.get("prompt"), example.get("completion")], [1]
    turns = example["messages"]
    answers = (at for at, turn in enumerate(turns) if turn["role"] == "assistant")
    return turns, [
        at for at in answers if at >= example.get("prompt_turns", 0) and at not in example.get("unscored", ())
    ]


def _letters_of(part: Any) -> str:
    return " ".join(_essence(Spelling(text).plain) for text in _texts({"content": part})) + " "


def _named_search(rule: Rule) -> tuple[str, _Search]:
    if callable(rule):
        name = getattr(rule, "__name__", type(rule).__name__)
        return name, partial(_by_function, rule, name)
    if isinstance(rule, str) and (kind := KINDS.get(rule)):
        return rule, lambda text: kind(text.plain)
    if isinstance(rule, str) and rule.startswith(_PHONES_IN):
        return "phone", phones_in(rule.removeprefix(_PHONES_IN).split(","))
    if isinstance(rule, str) and _NAMES.fullmatch(rule):
        raise UserError(
            f"There is no kind of secret named {rule!r}: choose from {', '.join(KINDS)}, or give a pattern. "
            f"To replace those very words, write (?:{rule})."
        )
    try:
        pattern = re.compile(rule)
    except (re.error, OverflowError) as error:
        raise UserError(f"{rule!r} is not a regular expression ({error}): correct it.") from None
    return pattern.pattern, partial(_by_pattern, pattern)


def _by_pattern(pattern: re.Pattern[str], text: Spelling) -> Iterator[Span | str]:
    group = "secret" if "secret" in pattern.groupindex else 0
    for form in dict.fromkeys([text.decoded, text.plain]):
        yield from (match.span(group) for match in pattern.finditer(form) if match[group])
    if text.written != text.decoded:
        yield from (match[group] or "" for match in pattern.finditer(text.written))


def _by_function(finder: Finder, name: str, text: Spelling) -> Iterator[str]:
    """An example that cannot be searched is not trained."""
    for form in dict.fromkeys([text.written, text.decoded, text.plain]):
        try:
            found = finder(form)
            secrets = None if isinstance(found, str) else [secret for secret in found if _essence(secret)]
        except Exception as error:  # the application's own code, whose message may quote the text
            raise Unusable(f"the function {name} raised {type(error).__name__}") from None
        if secrets is None or not all(secret in form for secret in set(secrets)):
            raise Unusable(f"the function {name} must return a list of the secrets, as they stand in the text")
        yield from secrets


def _plainly(secret: str) -> str:
    return _trimmed(Spelling(secret).plain)


def _trimmed(secret: str) -> str:
    """From its first letter or digit to its last."""
    match = re.search(r"[^\W_](?:.*[^\W_])?", secret, re.DOTALL)
    return match[0] if match else ""


def _essence(secret: str) -> str:
    """What stays the same however the secret is spaced or capitalised."""
    return "".join(character.casefold()[0] for character in secret if character.isalnum())


def _made_up(essences: Iterable[str], seed: bytes) -> dict[str, str]:
    """New letters and digits for each secret, shortest first. One inside another, as with a dialling code, stays so."""
    fakes, taken = dict[str, str](), set[str]()
    for essence in dict.fromkeys(essences):
        rng = Random(hmac.digest(seed, essence.encode(), "sha256"))
        # A number's first digit stays non-zero if it was, since it may be a JSON number.
        choices = [
            digits[place == 0 and old != "0" :] if old.isdigit() else ascii_lowercase
            for place, old in enumerate(essence)
        ]
        drawn = (list(map(rng.choice, choices)) for _ in range(20))
        fake = next((each for each in drawn if "".join(each) not in taken), None) or list(map(rng.choice, choices))
        for inner, inner_fake in fakes.items():
            for match in re.finditer(re.escape(inner), essence) if inner in essence else ():
                fake[match.start() : match.end()] = inner_fake
        taken.add(fakes.setdefault(essence, "".join(fake)))
    return fakes


def _swap(text: Spelling, spans: list[Span], essences: Mapping[str, str], fakes: Mapping[str, str]) -> str:
    """Replaces each mention of a secret, and what a rule found here even if that is part of a word."""
    plain, changes = text.plain, bytearray(len(text.plain))
    places = array("i", (place for place, character in enumerate(plain) if character.isalnum()))

    def change(at: Iterable[int], fake: str) -> None:
        for place, new in zip(at, fake.encode(), strict=True):
            changes[place] = new

    letters, patience = _essence(plain), NEAR_MISSES * len(plain)
    for secret, essence in reversed(list(essences.items())):
        if essence in letters:
            fake, rest, done, at = fakes[essence], [], 0, 0
            while (at := letters.find(essence, at)) >= 0:
                if _is_mention(secret, plain, places[at], places[at + len(fake) - 1] + 1):
                    change(places[at : at + len(fake)], fake)
                    rest += [letters[done:at], " " * len(fake)]
                    done = at + len(fake)
                elif (patience := patience - (places[at + len(fake) - 1] + 1 - places[at])) < 0:
                    raise Unusable(_TOO_MANY)
                at = max(at + 1, done)
            letters = "".join([*rest, letters[done:]])
    for start, stop in spans:
        found = [place for place in range(start, stop) if plain[place].isalnum()]
        if not all(changes[place] for place in found):
            change(found, fakes[_essence(plain[start:stop])])
    return text.rewritten(changes)


def _is_mention(secret: str, text: str, start: int, stop: int) -> bool:
    """Whether this part of the text, which has the secret's letters and digits, is the secret."""
    part = text[start:stop]
    if sum(map(str.isdecimal, secret)) >= LONG_NUMBER:
        return part == secret or not (DATE_OR_TIME.fullmatch(part) or re.search(r"[,;] ", part))
    is_code = len(secret) >= SHORT_NUMBER and any(map(str.isdecimal, secret))
    if part == secret and (len(secret) >= LONG_NAME or is_code) and not secret.isdecimal():
        return True
    if len(secret) <= SHORT_NUMBER and secret.isdecimal():
        before, after = text[max(0, start - 2) : start], text[stop : stop + 2]
        if re.fullmatch(r"\d[.,:/-]", before) or re.fullmatch(r"[.,:/-]\d", after):
            return False
    if not (_is_edge(text, start) and (_is_edge(text, stop) or _has_an_ending(secret, text, start, stop))):
        return False
    is_user_name = len(secret) >= LONG_NAME and part.lower() in (secret.lower().replace(" ", gap) for gap in ("", "."))
    return is_user_name or _outline(part) == _outline(secret)


def _has_an_ending(secret: str, text: str, start: int, stop: int) -> bool:
    """As in "the Smiths" and "Anns Paket". A short name must keep its capital, or "New" would change "news"."""
    is_name = len(secret) >= LONG_NAME or (len(secret) > 2 and text[start] == secret[0])
    return is_name and text[stop] in "sS" and secret[-1] not in "sS" and _is_edge(text, stop + 1)


def _is_edge(text: str, place: int) -> bool:
    """Whether a word or a number may begin or end here. In scripts without capitals, words often touch."""
    if place in (0, len(text)) or re.fullmatch(r"\\[nrt]", text[max(0, place - 2) : place]):
        return True
    before, after = text[place - 1], text[place]
    if before.isdecimal() and after.isdecimal():
        return False
    return not ((before.islower() and after.islower()) or (before.isupper() and after.lower() != after.upper()))


def _outline(text: str) -> str:
    """Where its words part, and by what. A space, a dash or an underscore is as good as another, or none by a digit."""
    parted = re.sub(r"[\s_-]+", " ", text)
    return re.sub(r"[^\W_]", "x", re.sub(r"(?<=\D) (?=\d)|(?<=\d) (?=\D)", "", parted))


def _content(example: Example) -> Example:
    return {key: value for key, value in example.items() if key not in ("id", "prompt_turns", "unscored", "is_request")}


def _texts(example: Example) -> list[str]:
    texts = dict[str, str]()
    _mapped(_content(example), lambda text: texts.setdefault(text, text))
    return list(texts)


def _mapped(value: Any, change: Callable[[str], str], is_argument: bool = False) -> Any:
    """The value with every text and number changed, down to the keys in the arguments of a call to a tool."""
    match value:
        case str():
            return change(value)
        case int() | float() if not isinstance(value, bool):
            text = change(str(int(value) if value % 1 == 0 else value))
            with suppress(ValueError):
                return type(value)(text)
            return text
        case list() | tuple():
            return [_mapped(each, change, is_argument) for each in value]
        case Mapping():
            frame = () if is_argument else _FRAME
            return {
                key if key in frame else _mapped(key, change): (
                    each
                    if key == "role" and frame and each in _ROLES
                    else _mapped(each, change, is_argument or key == "arguments")
                )
                for key, each in value.items()
            }
    return value

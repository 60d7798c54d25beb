"""Finds phone numbers, addresses and cards in a plain text (see `Spelling`), in linear time."""

import re
from collections.abc import Callable, Iterator, Sequence

from fleettune.device.examples.spelling import Spelling

Span = tuple[int, int]

_FULL_PHONE, _FULL_CARD = 10, 16
_YEAR, _MONTH, _DAY = r"(?:19|20)\d\d", r"(?:0?[1-9]|1[0-2])", r"(?:[0-2]?\d|3[01])"
_DAY_AND_MONTH = rf"(?:{_DAY}[-./]{_MONTH}|{_MONTH}[-./]{_DAY})"
_DATE = rf"(?:{_YEAR}[-./]{_MONTH}[-./]{_DAY}|{_DAY_AND_MONTH}[-./]{_YEAR})"
_MONTH_NAME = r"(?i:\b(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:r?uary|ch|il|e|y|ust|t|t?ember|ober)?\.?)"
DATE_OR_TIME = re.compile(
    rf"(?<![\d+])(?<!\d[-.]){_DATE}(?:-{_DATE})?(?![-.]?\d)"
    rf"|(?<![\d+])(?<!\d[-. )])(?<!\d[-.)] ){_DAY}\. {_MONTH}\. {_YEAR}(?![-. ]{{0,3}}\d++(?!:))"
    rf"|{_MONTH_NAME} {_DAY} {_YEAR} [01]?\d ?(?i:[ap]\.?m\b)"
    r"|(?<!\d)[0-2]?\d:[0-5]\d(?::[0-5]\d(?:\.\d{1,9})?)?(?!\d)"
)
_START = r"(?:(?<![A-Za-z\d])|(?<=\\[nrt]))"
_NEXT_DIGIT = r"(?:[ .()\[\]-]*+\d)"
_LONG_DECIMAL = r"(?![2-9]\d\d\.\d{7}(?!\d))(?:0|[1-9]\d{0,2})\.\d{5,}+(?![-.]?\d)"
_SHORT_DECIMAL = r"(?:[1-9]?\d\.\d++|[1-9]\d*+\.\d{1,3}+)(?!\.?\d)"
_DECIMALS = rf"(?<!\+)(?:{_LONG_DECIMAL}|(?:(?:{_SHORT_DECIMAL}|{_LONG_DECIMAL})[ ()\[\]-]*+)++(?!\d))"
"""What is passed over. A short decimal among other digits may be part of a phone number, and 415.5550134 is one."""
_PHONE = re.compile(
    rf"{_START}(?:(?P<whole>\d{{7,}}+)\.0(?!{_NEXT_DIGIT})|{_DECIMALS}|(?P<run>\d{_NEXT_DIGIT}{{6,}}+))"
)
# Where a run of digits goes on, any part of it may be the card.
_CARD = re.compile(
    rf"(?:{_START}|(?<=[A-Za-z])(?=\d{{4}}))(?:(?P<whole>[2-6]\d{{12,18}})\.\d++(?!{_NEXT_DIGIT})|{_START}{_DECIMALS}"
    rf"|(?P<run>[2-6]{_NEXT_DIGIT}{{12,18}}(?!\d){_NEXT_DIGIT}*+))"
)
_YEARS = re.compile(r"((?:1\d|20)\d\d) ?- ?((?:1\d|20)\d\d)")

# A slash or a line break mostly parts two numbers, and digits after a letter are mostly a code. So these need a shape.
_WIDE_GAP = r"(?:[ .()-]{0,3}(?:/|\r?\n)[ >(-]{0,8}|[ .()-]{1,3})"
_SHAPED_PHONE = re.compile(
    rf"{_START}(?<!\d[.,])(?:(?<=\+)[1-9]|0\d)(?:{_WIDE_GAP}?\d){{0,7}}(?=[ .()-]{{0,3}}[/\r\n]){_WIDE_GAP}\d\d"
    r"(?:[ ./-]?\d){0,10}(?!\d)"
    rf"|(?<!\d)[2-9]\d\d{_WIDE_GAP}\d{{3}}{_WIDE_GAP}\d{{4}}(?!\d)"
    rf"|{_START}\d(?:[ .-]?\d){{1,8}}-\r?\n[ >]{{0,8}}\d(?:[ .-]?\d){{1,8}}(?!\d)"
    rf"|(?i:(?<=tel|fax|mob)|(?<=call|cell)|(?<=phone)|(?<=mobile|number))\d{_NEXT_DIGIT}{{6,}}+"
)
_SHAPED_CARD = re.compile(
    rf"(?<!\d)(?=[\d .-]{{4,20}}[/\r\n])[2-6]\d{{3}}{_WIDE_GAP}?"
    rf"(?:\d{{4}}{_WIDE_GAP}?\d{{4}}{_WIDE_GAP}?\d{{4}}|\d{{6}}{_WIDE_GAP}?\d{{5}})(?!\d)"
)

_UNSPACED = "\u0e00-\u0eff\u3040-\u9fff\uac00-\ud7af"
"""Scripts in which the words around an address touch it."""
_LETTER = rf"(?:[^\W{_UNSPACED}]|[\u0900-\u0963\u0966-\u0dff-])"
_LOCAL = rf"(?:{_LETTER}|[.+%'])"
_LAST_LABEL = r"(?=\.[^\W\d_]{2}|\.[\u0900-\u0dff])"
_EMAIL = re.compile(
    rf"(?:(?:(?<!{_LOCAL})(?!(?<=\\)[nrt])|(?<=\\[nrt])){_LOCAL}++[{_UNSPACED}]*+"
    rf"|(?<![{_UNSPACED}])[{_UNSPACED}]++)"
    rf"@(?:{_LETTER}+(?:\.{_LETTER}+)*{_LAST_LABEL}|[\w-]+(?:\.[\w-]+)*{_LAST_LABEL})"
)


def _numbers(pattern: re.Pattern[str], shaped: re.Pattern[str], least_digits: int, text: str) -> Iterator[Span]:
    text = DATE_OR_TIME.sub(lambda match: "#" * len(match[0]), text)
    for match in pattern.finditer(text):
        if match.lastgroup:
            start, stop = _within_a_sentence(text, *match.span(match.lastgroup))
            years = _YEARS.fullmatch(text, start, stop)
            if _digits(text[start:stop]) >= least_digits and not (years and years[1] <= years[2]):
                yield start, _before_a_count(text, start, stop, least_digits)
    for match in shaped.finditer(text):
        if _digits(match[0]) >= least_digits and match[0].count("\n") < 2:
            yield match.span()


def _digits(text: str) -> int:
    return sum(map(str.isdecimal, text))


def _before_a_count(text: str, start: int, stop: int, least_digits: int) -> int:
    """Leaves out a count, a price or a month that is set apart from a number which is whole without it."""
    *parts, gap, last = ["", *re.split(r"(\D+)", text[start:stop])]
    if len(last) > 3 or " " not in gap or not re.match(r" ?[^\W\d]|[/%]", text[stop : stop + 2]):
        return stop
    digits = _digits(text[start:stop]) - len(last)
    is_apart = "(" in gap or (digits >= _FULL_PHONE and gap not in parts) or (digits == _FULL_CARD and len(last) < 3)
    return stop - len(gap + last) if is_apart and digits >= least_digits else stop


def _within_a_sentence(text: str, start: int, stop: int) -> Span:
    """Leaves out the number of a list's item, and a small one that opens the next sentence."""
    before, *after = text[start:stop].split(". ")
    if len(after) == 1 and len(after[0]) <= 3 and re.match(r" [^\W\d]", text[stop : stop + 2]):
        return start, start + len(before)
    if len(after) == 1 and len(before) <= 2 and text[start - 1 : start] != "+" and before[0] != "0":
        return stop - len(after[0]), stop
    return start, stop


def phones_in(regions: Sequence[str]) -> Callable[[Spelling], Iterator[Span]]:
    """The kind `phone`, without the numbers that those regions' numbering plans rule out."""
    from fleettune.device.examples.numbering_plans import Plans  # which only a fleet with regions has to load

    plans = Plans(regions)
    return lambda text: (span for span in KINDS["phone"](text.plain) if plans.may_have_a_phone(text, *span))


KINDS: dict[str, Callable[[str], Iterator[Span]]] = {
    "phone": lambda text: _numbers(_PHONE, _SHAPED_PHONE, 7, text),
    "email": lambda text: (match.span() for match in _EMAIL.finditer(text)),
    "card": lambda text: _numbers(_CARD, _SHAPED_CARD, 13, text),
}

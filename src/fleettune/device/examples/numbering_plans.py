"""Tells phone numbers from other long numbers, by the numbering plans of the regions in which a fleet works."""

import re
from collections.abc import Iterator, Sequence

import phonenumbers

from fleettune.device.examples.spelling import Spelling
from fleettune.errors import UserError

_LONGEST_PHONE = 20
"""In digits, with a prefix for calling abroad."""
_LONGEST_JUDGED = 60
"""A longer run of digits counts as having a phone number, which bounds the work."""
_LOCAL = re.compile(r"\d{3}[ .-]\d{4}")
"""People write a number without its area code so, whatever their region's plan says."""
_HOURS = re.compile(r"((?:[01]\d|2[0-3])[0-5][05]) ?- ?((?:[01]\d|2[0-4])[0-5][05])")
_AROUND_THE_YEAR_1000 = re.compile(r"9\d\d ?\u2013 ?10\d\d")
"""The only range of years that is written as a local number is, but for its en dash."""


class Plans:
    def __init__(self, regions: Sequence[str]) -> None:
        if unknown := [region for region in regions if region not in phonenumbers.SUPPORTED_REGIONS]:
            raise UserError(f"There is no region {unknown[0]!r}: give two capitals of ISO 3166, such as US or GB.")
        self._regions = regions

    def may_have_a_phone(self, text: Spelling, start: int, stop: int) -> bool:
        """Whether this run of digits follows a plus sign, has a valid number, or is written as one of that length."""
        run = text.plain[start:stop]
        if "+" in text.plain[max(0, start - 2) : start] or len(_digits(run)) > _LONGEST_JUDGED:
            return True
        if any(phonenumbers.is_valid_number(number) for part in _parts(run) for number in self._readings(part)):
            return True
        if run.isdecimal() or _HOURS.fullmatch(run) or _AROUND_THE_YEAR_1000.fullmatch(text.decoded, start, stop):
            return False
        return any(map(_LOCAL.fullmatch, _parts(run))) or any(map(_has_a_numbers_length, self._readings(run)))

    def _readings(self, run: str) -> Iterator[phonenumbers.PhoneNumber]:
        for region in self._regions:
            try:
                yield phonenumbers.parse(_digits(run), region)
            except phonenumbers.NumberParseException:
                continue


def _has_a_numbers_length(number: phonenumbers.PhoneNumber) -> bool:
    """It may be mistyped, or newer than the plan. A zero in front that is no prefix of the region rules it out."""
    return phonenumbers.is_possible_number(number) and not number.italian_leading_zero


def _parts(run: str) -> Iterator[str]:
    """Each stretch of it that is long enough for a phone number, and that begins and ends at a space or a slash."""
    words = [match.span() for match in re.finditer(r"[^\s/]+", run)]
    for first, (start, _) in enumerate(words):
        for _, stop in words[first:]:
            if 7 <= len(_digits(run[start:stop])) <= _LONGEST_PHONE:
                yield run[start:stop]


def _digits(text: str) -> str:
    return "".join(filter(str.isdecimal, text))

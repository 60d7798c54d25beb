"""With the fleet's regions, `phone` takes every phone number of theirs, and spares other long numbers."""

import random

import phonenumbers
import pytest
from phonenumbers import PhoneNumberFormat, PhoneNumberType

from fleettune.device.examples.replacing import Replacer
from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Privacy


def is_replaced(number: str, *regions: str) -> bool:
    rules = Privacy(replace=["phone"], regions=list(regions)).rules
    return bool(Replacer(rules).find({"prompt": f"It is {number} today.", "completion": "Yes"}))


@pytest.mark.parametrize(
    "code",
    [
        "94103-1234",
        "0800-1200",
        "973\u20131048",
        "06.12.27 14.30",
        "3234.5678",
        "794612345678",
        "1234567",
        "9400 1118 9922 3100 4284 90",
        "7946 1234 5678",
        "112-1234567-1234567",
    ],
)
def test_codes_that_are_no_phone_numbers_of_the_regions_stay_and_with_no_regions_do_not(code):
    assert not is_replaced(code, "US", "CA") and is_replaced(code)


@pytest.mark.parametrize(
    "number",
    [
        "4152345678",
        "(415) 555-0134",
        "555-555-0134",
        "1 415 234 5678",
        "555 0134",
        "973-1048",
        "12 555-0134",
        "+999 1234 5678",
        "011 44 20 7946 0958",
        "415-234-5678 415-234-5679",
        "415/234-5678",
    ],
)
def test_phone_numbers_are_replaced_even_if_they_are_local_foreign_or_not_in_use(number):
    assert is_replaced(number, "US")


def test_every_regions_sample_numbers_are_replaced_wherever_they_are_without_regions():
    for region in sorted(phonenumbers.SUPPORTED_REGIONS):
        for kind in PhoneNumberType.FIXED_LINE, PhoneNumberType.MOBILE:
            if sample := phonenumbers.example_number_for_type(region, kind):
                for form in PhoneNumberFormat.NATIONAL, PhoneNumberFormat.INTERNATIONAL, PhoneNumberFormat.E164:
                    written = phonenumbers.format_number(sample, form)
                    assert is_replaced(written, region) == is_replaced(written), (region, written)


@pytest.mark.parametrize("region", ["US", "GB", "DE", "FR", "BR", "IN", "JP"])
def test_numbers_such_as_the_leakage_trial_plants_are_replaced_in_any_region(region):
    dice = random.Random(0)
    planted = (f"{dice.randrange(1000):03}-{dice.randrange(10000):04}" for _ in range(300))
    assert all(is_replaced(number, region) for number in planted)


def test_a_postal_code_of_one_region_is_a_phone_number_of_another():
    assert is_replaced("96123-4567", "BR") and not is_replaced("96123-4567", "US")


def test_an_unknown_region_is_refused():
    with pytest.raises(UserError, match="no region 'UK'"):
        Replacer(["phone:UK"])

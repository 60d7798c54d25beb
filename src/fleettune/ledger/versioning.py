"""The version of the ledger's rules, and how every record, snapshot and heartbeat names the version that made it.

Two releases that judged one log differently would disagree on what is saved, and one would delete what the other has
acknowledged. So any change to the records, the state or the rules raises `RULES`, a reader stops at the first record of
later rules than its own, and nothing is written to a ledger before its rules are known. See docs/ledger.md.
"""

from fleettune.errors import UserError

RULES = 7

_FIRST_BYTE_OF_VERSION_1 = 0x93
"""Version 1 had no prefix: its records begin as any msgpack array of three does."""


class OtherRules(UserError):
    def __init__(self, ledger_rules: int) -> None:
        advice = (
            "install the new release on this machine"
            if ledger_rules > RULES
            else "stop every server and run `fleettune upgrade`, or go back to the release that wrote it"
        )
        super().__init__(f"The ledger follows rules version {ledger_rules} and this release {RULES}: {advice}.")


def with_version(data: bytes) -> bytes:
    return bytes([RULES]) + data


def version_of(data: bytes) -> int:
    return 1 if data[0] == _FIRST_BYTE_OF_VERSION_1 else data[0]


def check_rules(ledger_rules: int) -> None:
    if ledger_rules != RULES:
        raise OtherRules(ledger_rules)

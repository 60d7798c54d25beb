"""What other users of a machine can read in its list of processes."""

import subprocess
import sys

import pytest

SHOW = """
import pkgutil, sys
options = pkgutil.resolve_name(sys.argv[1]).make_context("", sys.argv[2:]).params
print(options["token"], open("/proc/self/cmdline").read().split("\\0")[4:-1])
"""


@pytest.mark.parametrize(
    ("command", "words"),
    [
        ("fleettune.device.commands:device", ["--join", "a-secret", "--kind", "scanner"]),
        ("fleettune.device.commands:device", ["--join=a-secret"]),
        ("fleettune.ops.console.commands:dashboard", ["--token", "a-secret"]),
    ],
)
def test_a_token_is_used_and_does_not_stay_in_the_command_line(command, words):
    shown = subprocess.check_output([sys.executable, "-c", SHOW, command, *words], text=True)
    assert shown.strip() == f"a-secret {[word.replace('a-secret', '********') for word in words]}"

"""Runs at the start of every process of a server machine that has this folder on its path.

With CLOCK_SKEW_S its wall clock is wrong by so much, and a store node runs the NATS server at SKEWED_NATS, whose clock
is wrong by as much. With TRIPWIRES or WITNESS, a worker's engines get the hooks of `engine_hooks.py`.
"""

import os
import shutil
import sys
import time

true_time, true_which = time.time, shutil.which


def which(command, *arguments, **named):
    return os.environ["SKEWED_NATS"] if command == "nats-server" else true_which(command, *arguments, **named)


def wrong_time():
    """gRPC's core keeps the true clock, so its Python half must too. On a real machine the two agree."""
    is_grpc = sys._getframe(1).f_globals.get("__name__", "").startswith("grpc.")
    return true_time() + (0 if is_grpc else float(os.environ["CLOCK_SKEW_S"]))


if "CLOCK_SKEW_S" in os.environ:
    time.time, shutil.which = wrong_time, which
if "fleettune.split.worker" in sys.orig_argv:
    import engine_hooks

    engine_hooks.install()

"""Sets the wall clock wrong by CLOCK_SKEW_S in every process that starts with this folder on its path.

A store node then runs the NATS server at SKEWED_NATS, whose clock is wrong by as much.
"""

import os
import shutil
import time

true_time, true_which = time.time, shutil.which


def which(command, *arguments, **named):
    return os.environ["SKEWED_NATS"] if command == "nats-server" else true_which(command, *arguments, **named)


time.time = lambda: true_time() + float(os.environ["CLOCK_SKEW_S"])
shutil.which = which

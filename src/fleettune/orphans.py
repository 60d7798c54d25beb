"""Keeps a child process from outliving its parent, however that ends.

As a script, it takes the parent's id and a command, and becomes that command. A parent that uses gRPC needs this:
`preexec_fn` makes a real fork, in which gRPC's handler may abort.
"""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1

_prctl = ctypes.CDLL(None).prctl


def die_with(parent: int) -> None:
    """Call in the child. It is killed when the thread that started it ends."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def tied(*command: str) -> list[str]:
    """The same command, for a child that is killed when the calling thread ends."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), *command]


if __name__ == "__main__":
    die_with(int(sys.argv[1]))
    os.execv(sys.argv[2], sys.argv[2:])

"""Has a fork wait while another thread uses SQLite, whose locks the child would inherit and could never release."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

LONGEST_WAIT_S = 300.0
"""That thread may itself be waiting for the fork."""

_changed = threading.Condition()
_users = list[int]()
"""The thread of each open connection."""


@contextmanager
def delaying_forks() -> Iterator[None]:
    with _changed:
        _users.append(thread := threading.get_ident())
    try:
        yield
    finally:
        with _changed:
            _users.remove(thread)
            _changed.notify_all()


def _before_fork() -> None:
    _changed.acquire()
    _changed.wait_for(lambda: set(_users) <= {threading.get_ident()}, LONGEST_WAIT_S)


os.register_at_fork(before=_before_fork, after_in_parent=_changed.release, after_in_child=_changed.release)

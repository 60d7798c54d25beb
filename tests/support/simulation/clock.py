"""An event loop whose time moves only when every task waits, and then at once."""

import asyncio
import selectors
import time
from functools import wraps
from unittest.mock import patch


class _Skipping(selectors.SelectSelector):
    now = 1000.0

    def select(self, timeout=None):
        assert timeout is not None, "every task waits for ever"
        self.now += timeout + 1e-6
        return []


async def _inline(function, *given):
    return function(*given)


def in_simulated_time(test):
    @wraps(test)
    def run(*given, **named):
        selector = _Skipping()
        with (
            patch.object(time, "monotonic", lambda: selector.now),
            patch.object(asyncio, "to_thread", _inline),
            asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selector)) as runner,
        ):
            runner.run(test(*given, **named))

    return run

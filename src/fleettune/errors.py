"""The one exception that is shown to a person without a traceback."""

from typing import TypeVar

E = TypeVar("E", bound=Exception)


class UserError(Exception):
    """Bad input or a bad environment. The message is one line and says what to do."""


def first_of(errors: BaseExceptionGroup[E]) -> E:
    """Task groups wrap what their tasks raise, once for each group that it passes."""
    error = errors.exceptions[0]
    return first_of(error) if isinstance(error, BaseExceptionGroup) else error

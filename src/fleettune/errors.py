"""The one exception that is shown to a person without a traceback."""


class UserError(Exception):
    """Bad input or a bad environment. The message is one line and says what to do."""


def first_user_error(errors: BaseExceptionGroup[UserError]) -> UserError:
    """Task groups wrap what their tasks raise, once for each group that it passes."""
    error = errors.exceptions[0]
    return first_user_error(error) if isinstance(error, BaseExceptionGroup) else error

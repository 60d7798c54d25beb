"""The one exception that is shown to a person without a traceback."""


class UserError(Exception):
    """Bad input or a bad environment. The message is one line and says what to do."""

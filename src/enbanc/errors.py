"""The errors that a person is shown, whichever layer raises them."""


class Explained(Exception):
    """Its message says all that its reader needs, so a command prints that and no traceback."""

    exit_status = 1


class ConfigError(Explained):
    """A setting is missing or wrong. The message says where, and how to put it right."""

    exit_status = 2

"""The error that any layer may raise about what a person has set up."""


class ConfigError(Exception):
    """A setting is missing or wrong. The message says where, and how to put it right."""

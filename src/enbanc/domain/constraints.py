"""What a request can ask of the form of its text, and what a session keeps of that."""

import msgspec


class Constraint(msgspec.Struct, frozen=True, omit_defaults=True):
    """At most one of `schema`, `regex` and `choice` is set. `bad_words` may come with any, or alone."""

    schema: str = ""
    """A JSON schema, as JSON."""
    regex: str | None = None
    choice: tuple[str, ...] = ()
    bad_words: tuple[str, ...] = ()
    automaton: bytes = b""
    """What those were compiled to. It alone defines the text, and it alone reaches the firms."""

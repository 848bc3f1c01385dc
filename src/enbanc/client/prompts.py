"""Prompts as people save them."""

from enbanc.client.errors import ClientError
from enbanc.domain import prompts


def decode(content: bytes, source: str) -> str:
    """The text of a UTF-8 file. `source` names it in the error."""
    fix = "save it as plain text in UTF-8"
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = content.count(b"\n", 0, error.start) + 1
        raise ClientError(f"{source} is not UTF-8 text (see line {line}); {fix}") from None
    if "\0" in text:
        raise ClientError(f"{source} holds NUL bytes, as UTF-16 and binary files do; {fix}")
    return text


def tidy(text: str) -> str:
    """What the gateway makes of a prompt, less the blank lines and the line break that end most files.

    A last line break would tell the models that the sentence is over.
    """
    return prompts.tidy(text).strip("\n").removesuffix(" ")

"""Prompts as people save them."""

import re
import unicodedata

from enbanc.client.errors import ClientError

_LINE_END = re.compile("\r\n|[\r\n\v\f\x85\u2028\u2029]")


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
    """Make line ends and accents uniform, and drop trailing spaces and the blank lines at both ends.

    A token carries its leading space, so a prompt that ends in one leads the models astray, and one
    that ends in a line break tells them that the sentence is over. The page's `tidy` does the same.
    """
    lines = _LINE_END.split(unicodedata.normalize("NFC", text.replace("\ufeff", "")))
    return "\n".join(line.rstrip() for line in lines).strip("\n")

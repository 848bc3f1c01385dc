"""Unicode's normal forms in linear time. Python sorts a run of accents in quadratic time."""

import re
import unicodedata

_RUN = re.compile(r"([^\w\s]{64,})")
_DECOMPOSED_RUN = re.compile(r"((?:[^\w\s]|[\uff9e\uff9f]){64,}+)")
"""These two letters decompose into accents."""


def composed(text: str) -> str:
    """NFC, but a long run of symbols and accents is left as it is."""
    if unicodedata.is_normalized("NFC", text):
        return text
    parts = _RUN.split(text)
    parts[::2] = [unicodedata.normalize("NFC", part) for part in parts[::2]]
    return "".join(parts)


def decomposed(text: str) -> str:
    """NFKD, but a long run of symbols and accents keeps its order."""
    if unicodedata.is_normalized("NFKD", text):
        return text
    parts = _DECOMPOSED_RUN.split(text)
    parts[::2] = [unicodedata.normalize("NFKD", part) for part in parts[::2]]
    for at in range(1, len(parts), 2):
        each = {ord(character): unicodedata.normalize("NFKD", character) for character in set(parts[at])}
        parts[at] = parts[at].translate(each)
    return "".join(parts)

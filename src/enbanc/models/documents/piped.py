"""Reads a Word file from standard input in bounded memory, and prints its text or what is wrong with it."""

import contextlib
import io
import resource
import sys

import psutil

from enbanc.domain.prompts import tidy
from enbanc.models.card import ModelError
from enbanc.models.corpus import unwrap
from enbanc.models.documents.word import word_text

_MOST_MEMORY = 200 << 20
_MOST_CHARACTERS = 500_000


def main() -> int:
    limit = psutil.Process().memory_info().vms + _MOST_MEMORY
    with contextlib.suppress(ValueError):  # macOS refuses.
        resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
    try:
        text = unwrap(tidy(word_text(io.BytesIO(sys.stdin.buffer.read()))))  # type: ignore[arg-type]
    except ModelError:
        print("this is not a Word document, or it has a password; save it again as .docx", end="")
        return 1
    if len(text) > _MOST_CHARACTERS:
        return 1
    sys.stdout.buffer.write(text.encode() or b"the file has no text; if it is a scan, paste its words")
    return 0 if text else 1


if __name__ == "__main__":
    sys.exit(main())

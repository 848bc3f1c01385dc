"""Reads a Word file from standard input in bounded memory, and prints it as JSON or says what is wrong."""

import contextlib
import io
import resource
import sys

import msgspec
import psutil

from enbanc.documents.document import DocumentError
from enbanc.documents.word import read_word

_MOST_MEMORY = 200 << 20
_MOST_CHARACTERS = 2_000_000


def main() -> int:
    limit = psutil.Process().memory_info().vms + _MOST_MEMORY
    with contextlib.suppress(ValueError):  # macOS refuses.
        resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
    try:
        document = read_word(io.BytesIO(sys.stdin.buffer.read()), "this")
    except DocumentError as error:
        return _refuse(str(error))
    if not document.text:
        return _refuse(
            " ".join(["the file has no text; if it is a scan, paste its words.", *document.remarks])
        )
    if len(document.text) > _MOST_CHARACTERS:
        return 1
    sys.stdout.buffer.write(msgspec.json.encode(document._asdict()))
    return 0


def _refuse(message: str) -> int:
    sys.stdout.buffer.write(message.removesuffix(".").encode())
    return 1


if __name__ == "__main__":
    sys.exit(main())

"""Makes a process load enbanc from the marked copy that `marking.py` compiles. It runs before any import."""

import builtins
import marshal
import mmap
import os
from importlib.machinery import SourceFileLoader

CODE, MARKS = "ENBANC_TEST_MARKED_CODE", "ENBANC_TEST_MARKS"


def install() -> None:
    try:
        with open(os.environ[CODE], "rb") as file:
            modules = marshal.loads(file.read())
    except OSError:  # It runs as another user.
        return
    plain = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> object:
        return marshal.loads(modules[loader.path]) if loader.path in modules else plain(loader, name)

    builtins.__reached__ = bytearray(len(modules))
    SourceFileLoader.get_code = get_code
    attach()


def attach() -> None:
    """A job's processes all mark one mapped file, which outlives those that are killed."""
    try:
        with open(os.environ[MARKS], "r+b") as file:
            builtins.__reached__ = mmap.mmap(file.fileno(), 0)
    except (KeyError, OSError):
        return


if __name__ == "__main__":
    install()

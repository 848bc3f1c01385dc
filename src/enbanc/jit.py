"""Numba compilation with a cache that is never stale.

Numba checks only a kernel's own file, so an edit to a kernel that it calls would go unnoticed.
Here each module's cache folder is named by the source of everything that the module imports.
"""

import functools
import hashlib
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba

_Function = TypeVar("_Function", bound=Callable[..., Any])
_IMPORT = re.compile(r"^from (enbanc[\w.]*) import (\w+)", re.MULTILINE)
_SOURCE = Path(__file__).parent.parent


def cache_home() -> Path:
    """Where compiled kernels and built stand-ins are kept."""
    home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return Path(os.environ.get("ENBANC_CACHE") or home / "enbanc")


@functools.cache
def _stamp(module: str) -> str:
    path = _SOURCE.joinpath(*module.split(".")).with_suffix(".py")
    if not path.is_file():
        return ""
    source = path.read_text(encoding="utf-8")
    imported = [_stamp(parent) or _stamp(f"{parent}.{name}") for parent, name in _IMPORT.findall(source)]
    return hashlib.sha256("".join([source, *imported]).encode()).hexdigest()[:16]


def _compiled(function: _Function, **options: bool) -> _Function:
    before = numba.config.CACHE_DIR
    numba.config.CACHE_DIR = str(cache_home() / "kernels" / _stamp(function.__module__))
    try:
        return cast(_Function, numba.njit(cache=True, nogil=True, error_model="numpy", **options)(function))
    finally:
        numba.config.CACHE_DIR = before


def kernel(function: _Function) -> _Function:
    """Compile `function` with strict IEEE arithmetic, without the interpreter lock."""
    return _compiled(function)


def lean_kernel(function: _Function) -> _Function:
    """A kernel that makes no arrays, and so need not count references to those that it is given."""
    return _compiled(function, _nrt=False)

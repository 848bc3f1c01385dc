"""Numba compilation with a cache that is never stale.

Numba checks only a kernel's own file, so an edit to a kernel that it calls would go unnoticed.
Here each module's cache folder is named by the source of everything that the module imports.

Its cache classes, `_cache` and `_nrt` are Numba's internals, which any minor release may change. So
pyproject.toml admits one minor release, and tests/test_jit.py checks what we expect of each.
"""

import contextlib
import functools
import hashlib
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from llvmlite import ir
from numba.core.caching import (
    CompileResultCacheImpl,
    FunctionCache,
    IndexDataCacheFile,
    UserProvidedCacheLocator,
)
from numba.extending import intrinsic

_Function = TypeVar("_Function", bound=Callable[..., Any])
_IMPORT = re.compile(r"^from (enbanc[\w.]*) import \(?\s*(\w+)", re.MULTILINE)
_SOURCE = Path(__file__).parent.parent


def cache_home() -> Path:
    """Where compiled kernels and built stand-ins are kept."""
    home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return Path(os.environ.get("ENBANC_CACHE") or home / "enbanc")


def kernel_threads() -> int:
    """How many kernels can run at once: the cores that this process may use, or `NUMBA_NUM_THREADS`."""
    return int(numba.config.NUMBA_NUM_THREADS)


@functools.cache
def _stamp(module: str) -> str:
    path = _SOURCE.joinpath(*module.split(".")).with_suffix(".py")
    if not path.is_file():
        return ""
    source = path.read_text(encoding="utf-8")
    imported = [_stamp(parent) or _stamp(f"{parent}.{name}") for parent, name in _IMPORT.findall(source)]
    return hashlib.sha256("".join([source, *imported]).encode()).hexdigest()[:16]


class _Locator(UserProvidedCacheLocator):  # type: ignore[misc]
    """Leaves the source's path out of the folder's name, so that equal installations share their kernels."""

    @classmethod
    def get_suitable_cache_subpath(cls, py_file: str) -> str:
        return Path(py_file).parent.name


class _Layout(CompileResultCacheImpl):  # type: ignore[misc]
    _locator_classes = (_Locator, *CompileResultCacheImpl._locator_classes[1:])


class _Cache(FunctionCache):  # type: ignore[misc]
    """Numba neither syncs nor locks its files. A power cut, a race or a full disk must cost only time."""

    _impl_class = _Layout

    def _index_key(self, sig: Any, codegen: Any) -> Any:
        """Also turns to this key's own index. Compilers that share one overwrite each other's entries."""
        key = super()._index_key(sig, codegen)
        name = f"{self._impl.filename_base}.{hashlib.sha256(repr(key).encode()).hexdigest()[:16]}"
        self._cache_file = IndexDataCacheFile(self._cache_path, name, self._impl.locator.get_source_stamp())
        return key

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        try:
            found = super().load_overload(sig, target_context)
        except Exception:  # unpickling can raise anything
            with contextlib.suppress(OSError):
                self.flush()
            return None
        return found if found and found.signature.args == sig else None

    def save_overload(self, sig: Any, data: Any) -> None:
        with contextlib.suppress(OSError):
            super().save_overload(sig, data)


def _compiled(function: _Function, **options: bool) -> _Function:
    before = numba.config.CACHE_DIR
    numba.config.CACHE_DIR = str(cache_home() / "kernels" / _stamp(function.__module__))
    try:
        compiled = numba.njit(nogil=True, error_model="numpy", **options)(function)
        compiled._cache = _Cache(function)
        return cast(_Function, compiled)
    finally:
        numba.config.CACHE_DIR = before


def kernel(function: _Function) -> _Function:
    """Compile `function` with strict IEEE arithmetic, without the interpreter lock."""
    return _compiled(function)


def lean_kernel(function: _Function) -> _Function:
    """A kernel that makes no arrays, and so need not count references to those that it is given."""
    return _compiled(function, _nrt=False)


def inline_kernel(function: _Function) -> _Function:
    """A lean kernel that is copied into its callers, since a call passes seven words for each array."""
    return _compiled(function, _nrt=False, forceinline=True)


def _prefetch(_context: Any, array: Any, _index: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        word, pointer = ir.IntType(32), ir.IntType(8).as_pointer()
        data = context.make_array(array)(context, builder, arguments[0]).data
        kind = ir.FunctionType(ir.VoidType(), [pointer, word, word, word])
        hint = builder.module.declare_intrinsic("llvm.prefetch", [pointer], kind)
        builder.call(
            hint, [builder.bitcast(builder.gep(data, [arguments[1]]), pointer), word(0), word(3), word(1)]
        )
        return context.get_dummy_value()

    return numba.void(array, numba.int64), emit


prefetch = intrinsic(_prefetch)
"""In a kernel, start loading `array[index]` into the processor's cache. Any index is harmless."""

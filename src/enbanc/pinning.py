"""Named tuples of arrays that cost a kernel's call no more than one array does.

At every call Numba works out the type of each array in a tuple, and unboxes it. For two dozen arrays that
takes longer than a small kernel runs. `pinned` does both once, and a call then only reads the result.

It leans on Numba's internals, as jit.py does. tests/test_pinning.py checks what we expect of them.
"""

from collections.abc import Iterator
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numba._dispatcher import compute_fingerprint
from numba.core.registry import cpu_target
from numba.extending import NativeValue, intrinsic, models, register_model, unbox

from enbanc.jit import lean_kernel

_Tuple = TypeVar("_Tuple", bound=tuple[Any, ...])


class _PinnedType(numba.types.NamedTuple):  # type: ignore[misc]
    """In a kernel it is the named tuple. Only its unboxing differs."""

    def __init__(self, plain: Any) -> None:
        super().__init__(plain.types, plain.instance_class)
        self.name = f"Pinned{plain.name}"


_LAYOUTS: dict[tuple[type, bytes], tuple[_PinnedType, int]] = {}


def _unbox(kind: Any, pin: Any, call: Any) -> Any:
    address = call.pyapi.object_getattr_string(pin, "_address")
    place = call.builder.bitcast(
        call.pyapi.long_as_voidptr(address), call.context.get_value_type(kind).as_pointer()
    )
    call.pyapi.decref(address)
    return NativeValue(call.builder.load(place))


register_model(_PinnedType)(models.TupleModel)
unbox(_PinnedType)(_unbox)


def _store_at(_context: Any, value: Any, _address: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        builder.store(arguments[0], builder.inttoptr(arguments[1], arguments[0].type.as_pointer()))
        return context.get_dummy_value()

    return numba.void(value, numba.intp), emit


_store = intrinsic(_store_at)


@lean_kernel
def _keep(value: Any, address: int) -> None:
    """It is lean, so what it keeps counts no references. The pin holds the arrays instead."""
    _store(value, address)


def _layout(value: Any) -> tuple[_PinnedType, int]:
    """The type and its unboxed size. They are remembered, since `typeof` takes most of a millisecond."""
    if (key := (type(value), compute_fingerprint(value))) not in _LAYOUTS:
        context, kind = cpu_target.target_context, numba.typeof(value)
        _LAYOUTS[key] = _PinnedType(kind), context.get_abi_sizeof(context.get_value_type(kind))
    return _LAYOUTS[key]


class _Pin:
    def __init__(self, value: Any) -> None:
        kind, size = _layout(value)
        unboxed = np.zeros(size, np.uint8)
        _keep(value, address := unboxed.ctypes.data)
        vars(self).update(
            value._asdict(), _numba_type_=kind, _value=value, _unboxed=unboxed, _address=address
        )

    def __iter__(self) -> Iterator[Any]:
        yield from vars(self)["_value"]

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy must not keep the address of the original's arrays."""
        return _Pin, (vars(self)["_value"],)

    def __setattr__(self, name: str, _value: Any) -> None:
        raise AttributeError(f"{name} is pinned")


def pinned(value: _Tuple) -> _Tuple:
    """Stands in for `value` as a kernel's argument, and has its fields.

    Pass it by itself, not inside a tuple. A kernel must not return any part of it.
    """
    return cast(_Tuple, _Pin(value))

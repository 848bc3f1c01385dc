"""A model's states, into a parcel and out of it."""

import re
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from enbanc.forest.errors import ProtocolError
from enbanc.models.base import Model, States, Stretches
from enbanc.wire.reuse import handle_of
from enbanc.wire.twins import MAX_IN_BEAT, PLAIN_NUMBERS, Parcel
from enbanc.worker.seals import DamagedStates, bytes_of, digest_of

_HANDLE = handle_of("the form of states")
_kinds: WeakKeyDictionary[Model, np.dtype[Any]] = WeakKeyDictionary()


def fill(parcel: Parcel, states: States) -> None:
    data, digest = bytes_of(states), digest_of(states)
    if as_bytes := not re.match(PLAIN_NUMBERS, states.dtype.str) or states.dtype.isbuiltin == 2:
        states = data.reshape(*states.shape, states.itemsize)
    parcel.dtype, parcel.shape, parcel.digest, parcel.as_bytes = (
        states.dtype.str,
        states.shape,
        digest,
        as_bytes,
    )
    parcel.states = data.tobytes() if len(data) <= MAX_IN_BEAT else data.data


def contents(parcel: Parcel) -> States:
    """They are fit only to be counted and measured."""
    try:
        return np.frombuffer(parcel.states, parcel.dtype).reshape(parcel.shape)
    except (TypeError, ValueError):
        raise ProtocolError("a twin's states are not of the size that it says") from None


def unpacked(model: Model, parcel: Parcel, states: States) -> States:
    """The parcel's `contents` as the twin's model gave them. It runs on the model's thread."""
    if parcel.digest is not None and parcel.digest != digest_of(states):
        raise DamagedStates("states changed on their way from a twin")
    return states.view(_kind(model)).squeeze(-1) if parcel.as_bytes else states


def _kind(model: Model) -> np.dtype[Any]:
    """Twins have the same model, so ours can tell what no parcel could name, such as a library's bfloat16."""
    if model not in _kinds:
        try:
            _kinds[model] = model.export(Stretches.one(_HANDLE, np.zeros(1, np.int32), 0)).dtype
        finally:
            model.forget(_HANDLE)
    return _kinds[model]

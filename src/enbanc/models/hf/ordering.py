"""Takes Python's hash seed out of a network's forward pass.

Some architectures loop over a set of names, such as their kinds of layer. The order changes no score, but it
numbers the steps of the graph, and so is in the fingerprint.
"""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any
from unittest import mock


@contextlib.contextmanager
def ordered_sets(network: Any, *, reverse: bool = False) -> Iterator[list[Any]]:
    """Meanwhile the sets of names that its layers hold or make are sorted. Lists the sets that needed it."""
    looped: list[Any] = []

    class Sorted(set[Any]):
        def __iter__(self) -> Iterator[Any]:
            items = list(super().__iter__())
            if len(items) > 1 and all(isinstance(item, str) for item in items):
                items.sort(reverse=reverse)
                looped.append(self)
            return iter(items)

    layers = list(network.modules())
    sources = {type(layer).__module__ for layer in layers}
    with contextlib.ExitStack() as undo:
        for source in filter(lambda name: name.startswith("transformers.models."), sources):
            undo.enter_context(mock.patch.object(sys.modules[source], "set", Sorted, create=True))
        for layer in layers:
            for name, held in list(vars(layer).items()):
                if type(held) is set and held and not name.startswith("_"):
                    undo.enter_context(mock.patch.object(layer, name, Sorted(held)))
        yield looped

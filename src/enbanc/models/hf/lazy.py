"""Float32 tensors whose content stays in the folder's files until it is needed.

Transformers renames, stacks and ties them as it does any others, and each only remembers how it was made.
So a network takes no memory until its matrices are packed, a piece at a time.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import safetensors
import torch
from torch import Tensor
from torch.nn import Parameter
from torch.utils._pytree import tree_leaves, tree_map_only

from enbanc.models.errors import ModelError
from enbanc.models.hf.blocks import CODES, SCALES, Form

_COPIES = frozenset(["stack", "cat", "clone"])
REORDERINGS = _COPIES | {"detach", "alias", "t", "transpose", "permute", "unsqueeze"}
"""They name no size or index, so they can be applied to codes and scales as well."""
_PIECE = 1 << 20  # elements


class ChangedInPlace(RuntimeError):
    """A lazy tensor can be replaced, but not edited."""


@dataclass(frozen=True)
class Entry:
    """A tensor of a file."""

    file: Path
    name: str
    form: Form | None

    def mapped(self, suffix: str = "") -> Tensor:
        """It takes memory only for what is read of it, and only while it is in use."""
        with safetensors.safe_open(self.file, "pt") as held:
            return held.get_tensor(self.name + suffix)

    def content(self) -> Tensor:
        return self.form.dequantized(self.mapped(CODES), self.mapped(SCALES)) if self.form else self.mapped()


@dataclass(frozen=True)
class Recipe:
    """An operation that only moves elements. Its arguments hold entries and other recipes for tensors."""

    operation: Any
    arguments: tuple[Any, ...]
    options: tuple[tuple[str, Any], ...] = ()
    result: int | None = None
    """Which, if it has several."""

    def made(self, read: Callable[[Entry], Tensor]) -> Tensor:
        arguments = tree_map_only(Recipe, lambda part: part.made(read), self.arguments)
        made = self.operation(*tree_map_only(Entry, read, arguments), **dict(self.options))
        return made if self.result is None else made[self.result]

    def entries(self) -> list[Entry]:
        return [part for part in self._parts() if isinstance(part, Entry)]

    def operations(self) -> set[str]:
        return {part.operation.overloadpacket.__name__ for part in self._parts() if isinstance(part, Recipe)}

    def reader(self, read: Callable[[Entry], Tensor]) -> Callable[[Any], Tensor]:
        """Indexes the result. A mere view of a file is mapped anew each time, so its pages do not pile up."""
        if self.operations() & _COPIES:
            whole = self.made(read)
            return lambda index: whole[index]
        return lambda index: self.made(read)[index]

    def _parts(self) -> Iterator[object]:
        yield self
        for part in tree_leaves(self.arguments):
            yield from part._parts() if isinstance(part, Recipe) else [part]


class Lazy(Tensor):  # type: ignore[misc]
    """Any operation that does more than move elements is given the whole content."""

    recipe: Recipe
    __torch_function__ = torch._C._disabled_torch_function_impl

    @staticmethod
    def of(recipe: Recipe, like: Tensor) -> "Lazy":
        with torch.inference_mode(False):
            lazy: Lazy = Tensor._make_wrapper_subclass(
                Lazy, like.shape, like.stride(), dtype=torch.float32, device="cpu"
            )
        lazy.recipe = recipe
        return lazy

    @property
    def data(self) -> Tensor:
        return self.detach()

    @data.setter
    def data(self, content: Tensor) -> None:
        """An adapter can replace the base's weights: its embeddings, or under PiSSA all that it adapts."""
        self.recipe = Recipe(torch.ops.aten.detach.default, (_frozen(content),))

    @classmethod
    def __torch_dispatch__(
        cls, operation: Any, types: object, args: Sequence[Any], kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        if (simpler := operation.decompose(*args, **kwargs)) is not NotImplemented:
            return simpler
        if (
            operation is torch.ops.aten.copy_.default
            and isinstance(args[0], Lazy)
            and isinstance(args[0], Parameter)
        ):
            args[0].data = args[1].float().expand_as(args[0]).clone()
            return args[0]
        if operation._schema.is_mutable and isinstance(args[0], Lazy):
            raise ChangedInPlace(f"{operation} changes a weight in place")
        if operation is torch.ops.aten.equal.default and args[0].shape == args[1].shape:  # of tied weights
            return all(map(torch.equal, *map(pieces, args)))
        tensors = [each for each in tree_leaves(args) if isinstance(each, Tensor)]
        moves = operation.is_view or operation.overloadpacket.__name__ in _COPIES
        if not (moves and all(isinstance(each, Lazy) for each in tensors)):
            args, kwargs = tree_map_only(Lazy, lambda each: reader(each)(...), (args, kwargs))
            return operation(*args, **kwargs)
        outlines = operation(*tree_map_only(Lazy, _outline, args), **kwargs)
        how = operation, _frozen(args), _frozen(list(kwargs.items()))
        if isinstance(outlines, Tensor):
            return Lazy.of(Recipe(*how), outlines)
        return [Lazy.of(Recipe(*how, at), each) for at, each in enumerate(outlines)]


def _outline(tensor: Tensor) -> Tensor:
    return torch.empty_strided(tensor.shape, tensor.stride(), device="meta")


def _frozen(item: Any) -> Any:
    if isinstance(item, list | tuple):
        return tuple(map(_frozen, item))
    return item.recipe if isinstance(item, Lazy) else item


def is_quantized(tensor: Tensor) -> bool:
    return isinstance(tensor, Lazy) and any(entry.form for entry in tensor.recipe.entries())


def reader(tensor: Tensor) -> Callable[[Any], Tensor]:
    """Indexes a tensor, lazy or not, and gives an ordinary one."""
    if not isinstance(tensor, Lazy):
        return lambda index: tensor.detach()[index]
    if is_quantized(tensor):
        return reader(tensor.recipe.made(Entry.content).float())
    read = tensor.recipe.reader(Entry.content)
    return lambda index: read(index).float()


def pieces(tensor: Tensor) -> Iterator[Tensor]:
    """The tensor, lazy or not, cut along its first axis."""
    if not (tensor.dim() and tensor.numel()):
        yield tensor
        return
    read, step = reader(tensor), -(-_PIECE * len(tensor) // tensor.numel())
    for start in range(0, len(tensor), step):
        yield read(slice(start, start + step))


def tensors_of(file: Path) -> dict[str, Tensor]:
    """Its matrices are lazy."""
    tensors = {}
    with safetensors.safe_open(file, "pt") as held:
        mapped = {name: held.get_tensor(name) for name in held.keys()}  # noqa: SIM118
    for name in [name.removesuffix(CODES) for name in mapped if name.endswith(CODES)]:
        codes, scales = mapped.pop(name + CODES), mapped.pop(name + SCALES, None)
        if scales is None or name in mapped or not (form := Form.of(codes, scales)):
            raise ModelError(f"{name} in {file} is not as `enbanc quantize` writes it: convert it again")
        tensors[name] = _whole(Entry(file, name, form), form.grown(scales))
    for name, tensor in mapped.items():
        lazy = tensor.dim() > 1 and tensor.is_floating_point()
        tensors[name] = _whole(Entry(file, name, None), tensor.shape) if lazy else tensor.clone()
    return tensors


def _whole(entry: Entry, shape: Sequence[int]) -> Lazy:
    return Lazy.of(Recipe(torch.ops.aten.detach.default, (entry,)), torch.empty(shape, device="meta"))

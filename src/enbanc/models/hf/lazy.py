"""Float32 tensors whose content stays in the folder's files until it is needed.

Transformers renames, stacks and ties them as it does any others, and each only remembers how it was made.
So a network takes no memory until its matrices are packed, a piece at a time.
"""

import functools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import safetensors
import torch
from torch import Tensor
from torch.nn import Parameter
from torch.utils._pytree import tree_leaves, tree_map_only
from transformers.modeling_utils import str_to_torch_dtype

from enbanc.models.errors import ModelError
from enbanc.models.hf.blocks import CODES, SCALES, Form

_COPIES = frozenset(["stack", "cat", "clone"])
REORDERINGS = _COPIES | {"detach", "alias", "t", "transpose", "permute", "unsqueeze"}
"""They name no size or index, so they can be applied to codes and scales as well."""
_PIECE = 1 << 20  # elements


class ChangedInPlace(RuntimeError):
    """A lazy tensor can be replaced, but not edited."""


def opened(file: Path) -> Any:
    """It is not mapped, since reading a mapped file that has been cut short kills the process."""
    return safetensors.safe_open(file, "pt", backend="pread")


def _declared(header: Any) -> Tensor:
    return torch.empty(header.get_shape(), dtype=str_to_torch_dtype[header.get_dtype()], device="meta")


@dataclass(frozen=True)
class Entry:
    """A tensor of a file."""

    file: Path
    name: str
    form: Form | None

    def stored(self, suffix: str = "") -> Tensor:
        with opened(self.file) as held:
            return held.get_tensor(self.name + suffix)

    def outline(self, suffix: str = "") -> Tensor:
        """Only its shape and type."""
        with opened(self.file) as held:
            return _declared(held.get_slice(self.name + suffix))

    def span(self, suffix: str, dtype: torch.dtype, start: int, end: int) -> Tensor:
        """Those of its elements. For a slice, the library would read them all."""
        elements = torch.empty(end - start, dtype=dtype, device="cpu")
        with self.file.open("rb") as file:
            header = msgspec.json.decode(file.read(int.from_bytes(file.read(8), "little")))
            file.seek(file.tell() + header[self.name + suffix]["data_offsets"][0] + start * dtype.itemsize)
            if file.readinto(elements.view(torch.uint8).numpy()) < elements.nbytes:
                raise ModelError(f"{self.file} is cut short: copy the model again")
        return elements

    def content(self) -> Tensor:
        return self.form.dequantized(self.stored(CODES), self.stored(SCALES)) if self.form else self.stored()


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

    def reader(self, suffix: str = "") -> Callable[[Any], Tensor]:
        """Slices the result. For a mere view of a file, only the rows that a slice touches are read."""
        if self.operations() & _COPIES or len(entries := self.entries()) != 1:
            whole = self.made(lambda entry: entry.stored(suffix))
            return lambda index: whole[index]
        outline = entries[0].outline(suffix)
        view, row = self.made(lambda _: outline), outline.shape[-1]
        span = functools.lru_cache(1)(functools.partial(entries[0].span, suffix, outline.dtype))

        def read(index: Any) -> Tensor:
            if not (part := view[index]).numel():
                return torch.empty_like(part, device="cpu")
            first = part.storage_offset()
            last = first + sum(
                (size - 1) * step for size, step in zip(part.shape, part.stride(), strict=True)
            )
            rows = span(first - first % row, last - last % row + row)
            return rows.as_strided(part.shape, part.stride(), first % row)

        return read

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
    read = tensor.recipe.reader()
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
    with opened(file) as held:
        outlines = {name: _declared(held.get_slice(name)) for name in held.keys()}  # noqa: SIM118
    for name in [name.removesuffix(CODES) for name in outlines if name.endswith(CODES)]:
        codes, scales = outlines.pop(name + CODES), outlines.pop(name + SCALES, None)
        if scales is None or name in outlines or not (form := Form.of(codes, scales)):
            raise ModelError(f"{name} in {file} is not as `enbanc quantize` writes it: convert it again")
        tensors[name] = _whole(Entry(file, name, form), form.grown(scales))
    for name, tensor in outlines.items():
        lazy = tensor.dim() > 1 and tensor.is_floating_point()
        entry = Entry(file, name, None)
        tensors[name] = _whole(entry, tensor.shape) if lazy else entry.stored()
    return tensors


def _whole(entry: Entry, shape: Sequence[int]) -> Lazy:
    return Lazy.of(Recipe(torch.ops.aten.detach.default, (entry,)), torch.empty(shape, device="meta"))

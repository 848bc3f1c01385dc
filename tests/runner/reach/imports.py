"""Follows a change through imports, for all that sets no mark: constants, fields, kernels, tests' helpers."""

import ast
import functools
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from tests.runner.reach.marking import can_mark, functions

_ALL = "*"


class Statement(NamedTuple):
    """One at the top level of a module. Its outline is what remains without the bodies that set marks."""

    binds: frozenset[str]
    whole: str
    outline: str
    outline_uses: frozenset[str]


class Import(NamedTuple):
    file: str
    name: str
    """`_ALL` for the module itself."""
    known_as: str


def statements(file: str, source: str) -> Iterator[Statement]:
    script = "__main__" in source  # It may run without the hook.
    marked = file.startswith("src/") and can_mark(source) and not script
    for node in ast.parse(source).body:
        if isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant):
            continue
        whole = ast.dump(node)
        for function in [*functions(node)] * marked:
            function.body, function.returns = [], None
            function.args = ast.arguments([], [], None, [], [], None, [])
        uses = frozenset(each.id for each in ast.walk(node) if isinstance(each, ast.Name))
        if isinstance(node, ast.Import | ast.ImportFrom):  # One name more in a line changes no other.
            for alias in node.names:
                text = f"{getattr(node, 'module', '')} {alias.name}"
                yield Statement(frozenset([_local(alias)]), text, text, uses)
        else:
            yield Statement(frozenset(_bound(node)) or frozenset([_ALL]), whole, ast.dump(node), uses)


def _bound(node: ast.AST) -> Iterator[str]:
    match node:
        case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.ClassDef():
            yield node.name
        case ast.alias():
            yield _local(node)
        case ast.Name(ctx=ast.Store()):
            yield node.id
        case _:
            for child in ast.iter_child_nodes(node):
                yield from _bound(child)


def _local(alias: ast.alias) -> str:
    return alias.asname or alias.name.partition(".")[0]


class Imports:
    def __init__(self, root: Path) -> None:
        paths = [*root.glob("src/**/*.py"), *root.glob("tests/**/*.py")]
        self.sources = {path.relative_to(root).as_posix(): path.read_text(encoding="utf-8") for path in paths}
        self._statements = functools.cache(lambda file: [*statements(file, self.sources.get(file, ""))])
        self._importers = defaultdict[str, list[Import]](list)
        modules = {_module(file) for file in self.sources}
        for file, source in self.sources.items():
            for node in ast.walk(ast.parse(source)):
                match node:
                    case ast.ImportFrom():
                        for alias in node.names:
                            whole = f"{node.module}.{alias.name}"
                            module, name = (whole, _ALL) if whole in modules else (node.module, alias.name)
                            self._importers[module].append(Import(file, name, _local(alias)))
                    case ast.Import():
                        for alias in node.names:
                            self._importers[alias.name].append(Import(file, _ALL, _local(alias)))
                    case ast.Constant(str(text)) if text.startswith("tests.") and text in modules:
                        self._importers[text].append(Import(file, _ALL, _ALL))  # It is run with -m.

    def is_imported(self, file: str) -> bool:
        return bool(self._importers[_module(file)])

    def affected(self, file: str, before: str) -> set[str]:
        """The files whose code may behave otherwise, since `file` no longer has the source `before`."""
        old, new = {*statements(file, before)}, {*self._statements(file)}
        outlines = [{(each.binds, each.outline) for each in side} for side in (old, new)]
        changed, unmarked = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
        changed[file] = {name for each in old ^ new for name in each.binds}
        unmarked[file] = {name for binds, _ in outlines[0] ^ outlines[1] for name in binds}
        waiting = {file}
        while waiting:
            self._derive(at := waiting.pop(), changed[at], unmarked[at])
            for importer, name, known_as in self._importers[_module(at)]:
                for names in changed, unmarked:
                    if names[at] and (name == _ALL or names[at] & {name, _ALL}):
                        waiting |= set() if known_as in names[importer] else {importer}
                        names[importer].add(known_as)
        return {file} | {each for each, names in unmarked.items() if names}

    def _derive(self, file: str, changed: set[str], unmarked: set[str]) -> None:
        """Adds what the file makes of changed names while it is imported."""
        while derived := {
            name
            for each in self._statements(file)
            if each.outline_uses & changed
            for name in each.binds - unmarked
        }:
            changed |= derived
            unmarked |= derived


def _module(file: str) -> str:
    return file.removeprefix("src/").removesuffix(".py").removesuffix("/__init__").replace("/", ".")

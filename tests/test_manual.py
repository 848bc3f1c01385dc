"""The manual's links lead somewhere, and the tests that it names exist."""

import functools
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

ROOT = Path(__file__).parents[1]
INDEXES = [ROOT / "journal/README.md", ROOT / "journal/bugs/README.md"]
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", ROOT / "tests/README.md", *ROOT.glob("docs/*.md")]


@functools.cache
def parse(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


def targets(page: Path) -> Iterator[str]:
    for block in parse(page):
        for token in block.children or ():
            if target := token.attrGet("href") or token.attrGet("src"):
                yield unquote(str(target))


def anchors(page: Path) -> Iterator[str]:
    """As GitHub makes them: a heading's letters, digits and hyphens, numbered if it comes again."""
    seen: Counter[str] = Counter()
    for opening, inline in zip(parse(page), parse(page)[1:], strict=False):
        if opening.type == "heading_open":
            words = "".join(token.content for token in inline.children or ())
            anchor = re.sub(r"[^\w -]", "", words.lower()).replace(" ", "-")
            yield f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor
            seen[anchor] += 1


def test_the_manual_names_only_files_headings_and_tests_that_exist() -> None:
    sources = "\n".join(file.read_text(encoding="utf-8") for file in ROOT.glob("tests/**/test_*.py"))
    tests = set(re.findall(r"^\s*(?:async )?def (test_\w+)", sources, re.MULTILINE))
    missing = []
    for page in PAGES + INDEXES:
        for link in map(urlsplit, targets(page)):
            file = page.parent / link.path if link.path else page
            if not link.scheme and (
                not file.exists() or (link.fragment and link.fragment not in anchors(file))
            ):
                missing.append(f"{page.relative_to(ROOT)}: {link.geturl()}")
        text = page.read_text(encoding="utf-8")
        names = set(re.findall(r"(?<![\w/])test_\w+\b(?!\.py)", text)) - tests
        paths = {path for path in re.findall(r"`(tests/[\w/.]*)`", text) if not (ROOT / path).exists()}
        missing += [f"{page.relative_to(ROOT)}: {name}" for name in sorted(names | paths)]
    assert not missing, "\n".join(missing)

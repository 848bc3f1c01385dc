"""Scores masking on labelled passages: `python -m enbanc.lab.study.masking FILE [--show] [--after TEXT]`.

Each line is `{"text": ..., "spans": [{"text": ..., "kind": ...}]}`, and is masked alone. Every occurrence of
a span's text is a mention. It counts as hidden only if none of its words is readable, titles and "the" aside.
If names also have a `party`, the passage is intact when all else arrives and each party has one number.
A `.json` file has `sentences` with slots such as {company}, and a list of names for each kind of slot.
With `--after`, each is searched as the end of that long text file, of which the model reads only excerpts.
"""

import argparse
import asyncio
import json
import random
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from enbanc.domain.masks import Mask, Terms
from enbanc.gateway.masking.detector import Detector
from enbanc.masking.match.hiding import Source, hide
from enbanc.masking.match.parties import ShortForms
from enbanc.masking.match.placeholders import kind_of
from enbanc.masking.match.words import HONORIFICS

_WORD = re.compile(r"[^\W_]+")
_SAYS_NOTHING = HONORIFICS | {"the"}
_PLACEHOLDER = re.compile(r"(\[[^][]*\])")
_FILLINGS = 30
_RELEASED = "intact, with verbs released"
_Mentions = dict[tuple[int, int], dict[str, str]]
"""Each one's span, by its start and end."""


def read(path: Path) -> list[dict[str, Any]]:
    if path.suffix != ".json":
        return [json.loads(line) for line in path.read_bytes().splitlines() if line]
    names, rng = json.loads(path.read_bytes()), random.Random(0)
    passages = []
    for sentence in names["sentences"] * _FILLINGS:
        pieces = re.split(r"\{(\w+)\}", sentence)
        drawn = ((slot, rng.choice(names[slot.lower()])) for slot in pieces[1::2])
        pieces[1::2] = [name.upper() if slot.isupper() else name for slot, name in drawn]
        passages.append(
            {"text": "".join(pieces), "spans": [{"text": x, "kind": "name"} for x in pieces[1::2]]}
        )
    return passages


async def score(
    passages: list[dict[str, Any]], *, show: bool = False, after: str = ""
) -> dict[str, tuple[int, int]]:
    """How many are hidden, and of how many: mentions of each kind, and other words. Also intact passages."""
    detector, hidden, total = Detector(), Counter[str](), Counter[str]()
    ordinary = await detector.ordinary()
    for passage in passages:
        text = passage["text"]
        found = ShortForms(ordinary).added_to((await detector.terms("", after + text)).items())
        [masked], masks, *_, verbs = hide([text], found, Terms(), Source(), ordinary)
        covers = _covers(masked, masks)
        mentions = _mentions(text, passage["spans"])
        if any("party" in span for span in passage["spans"]):
            intact = _is_intact(text, mentions, covers, masked)
            total["intact"] += 1
            hidden["intact"] += intact
            [freed], fewer, *_ = hide([text], found, Terms((), verbs), Source(), ordinary)
            total[_RELEASED] += 1
            hidden[_RELEASED] += intact or _is_intact(text, mentions, _covers(freed, fewer), freed)
            if show and not intact:
                print(f"{'changed':10} {text!r}\n{'to':10} {masked!r}")
        for what, words, is_hidden in _counted(text, mentions, covers):
            total[what] += 1
            hidden[what] += is_hidden
            if show and what in ("name", "address", "identifier", "other") and is_hidden == (what == "other"):
                print(f"{what:10} {words!r}")
    detector.close()
    return {what: (hidden[what], total[what]) for what in sorted(total)}


def _covers(masked: str, masks: Sequence[Mask]) -> list[str]:
    """For each character of the real text, the placeholder that hides it, if any."""
    real = {mask.placeholder: mask.text for mask in masks}
    for mask in masks:
        masked = masked.replace(mask.placeholder + "." * mask.shares_stop, mask.placeholder)
    parts = _PLACEHOLDER.split(masked)
    return [part if part in real else "" for part in parts for _ in real.get(part, part)]


def _mentions(text: str, spans: list[dict[str, str]]) -> _Mentions:
    every = {
        found.span(): span
        for span in spans
        for found in re.finditer(rf"(?<![^\W_]){re.escape(span['text'])}(?![^\W_])", text)
    }
    return {
        (start, end): span
        for (start, end), span in every.items()
        if not any(a <= start and end <= b and b - a > end - start for a, b in every)
    }


def _is_intact(text: str, mentions: _Mentions, covers: list[str], masked: str) -> bool:
    """Whether every character outside the mentions arrives, and parties and numbers match one to one."""
    inside = {at for start, end in mentions for at in range(start, end)}
    others = "".join(each for at, each in enumerate(text) if at not in inside and not each.isspace())
    arrived = iter(_PLACEHOLDER.sub("", masked))
    numbers = {
        (span["party"], covers[at].strip("[]").partition("-")[0].title())
        for (start, end), span in mentions.items()
        for at in range(start, end)
        if "party" in span and covers[at]
    }
    one_each = all(len({pair[side] for pair in numbers}) == len(numbers) for side in (0, 1))
    return one_each and all(each in arrived for each in others)


def _counted(text: str, mentions: _Mentions, covers: list[str]) -> Iterator[tuple[str, str, bool]]:
    for (start, end), span in mentions.items():
        words = [word for word in _WORD.finditer(text, start, end) if word[0].lower() not in _SAYS_NOTHING]
        gone = [all(covers[word.start() : word.end()]) for word in words]
        yield span["kind"], text[start:end], all(gone)
        yield f"{span['kind']}, at least in part", text[start:end], any(gone)
    for word in _WORD.finditer(text):
        if not any(start < word.end() and word.start() < end for start, end in mentions):
            kinds = set(map(kind_of, filter(None, covers[word.start() : word.end()])))
            yield "other, with amounts", word[0], bool(kinds)
            if "Amount" not in kinds:  # Amounts are hidden on purpose, and have no label.
                yield "other", word[0], bool(kinds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("file", type=Path)
    parser.add_argument("--show", action="store_true")
    parser.add_argument("--after", type=Path)
    asked = parser.parse_args()
    before = asked.after.read_text(encoding="utf-8").rstrip() + "\n\n" if asked.after else ""
    scores = asyncio.run(score(read(asked.file), show=asked.show, after=before))
    for counted, (part, whole) in scores.items():
        print(f"{counted:30} {part:5} of {whole:5} {part / whole:6.1%}")

"""Finds the parties, people, addresses, emails and amounts in a paragraph."""

import itertools
import re
from collections.abc import Iterator

from enbanc.gateway.masking.patterns import DETAILS, LEGAL_FORM, NAMES
from enbanc.gateway.masking.recogniser import Recogniser
from enbanc.gateway.masking.words import DETERMINERS, LEGAL, NEVER_FIRST, PUBLIC, ROLES, singulars, stems

Found = tuple[int, int, str]
"""Start, end and kind."""

_LIKELY, _SURE = 0.2, 0.9
"""The model's chance from which an unusual word counts as a name, and from which an ordinary one does."""
_LONGEST_NAME = 200
_WORDS = re.compile(r"[^\W_]+|\S")
_SHOUTING = re.compile(r"\b[A-ZÀ-Þ]{2,}(?:[^\w\n]{1,3}[A-ZÀ-Þ]+\b)+")
_WITHIN_NAME = re.compile(r"[ \xa0'’-]| (?:&|of|de|del|van|von|bin|al)(?: der| la)? |&|(?<=\b\w)\. ?")


def find(text: str, model: Recogniser) -> list[Found]:
    """One occurrence of a term is enough: the others are found by their spelling."""
    details, names = (
        [(*found.span(), kind) for kind, pattern in patterns.items() for found in pattern.finditer(text)]
        for patterns in (DETAILS, NAMES)
    )
    covered = {at for start, end, _ in details for at in range(start, end)}
    return details + [
        form
        for start, end, kind in [*names, *_recognised(text, model)]
        if not covered.issuperset(range(start, end)) and end - start <= _LONGEST_NAME
        for form in _forms(text, start, end, kind, model)
    ]


def _recognised(text: str, model: Recogniser) -> Iterator[Found]:
    words = list(_WORDS.finditer(text))
    # The model reads capitals as a sign of a name, so it is shown text in capitals in ordinary case.
    shouted = {at for found in _SHOUTING.finditer(text) for at in range(*found.span())}
    guesses = model.guess([_calmed(word[0], model) if word.start() in shouted else word[0] for word in words])
    runs: list[list[int]] = []
    for at, word in enumerate(words):
        if guesses[at].chance >= _LIKELY and word[0][0].isalnum() and not word[0].islower():
            if not (runs and _WITHIN_NAME.fullmatch(text, words[runs[-1][-1]].end(), word.start())):
                runs.append([])
            runs[-1].append(at)
    for run in runs:
        start, end = words[run[0]].start(), words[run[-1]].end()
        chance, kind = max(guesses[at] for at in run)
        unusual = [words[at][0] for at in run if not _is_ordinary(words[at][0], model)]
        if kind in ("LOC", "MISC"):
            # A place or a nationality is no secret, but the model files some unknown companies there too.
            named = not all(model.knows(word) or model.knows(word.capitalize()) for word in unusual)
        else:
            # Blue River is a name. "The Steering Committee" is a defined term, and "Warranties." a heading.
            defined = run[0] > 0 and words[run[0] - 1][0].lower() in DETERMINERS
            heading = text[end : end + 1] in ".:" and text[max(0, start - 3) : start].strip()[-1:] in ".)"
            named = bool(unusual) or (chance >= _SURE and not defined and not heading)
        if named:
            yield start, end, "Person" if kind == "PER" else "Party"


def _forms(text: str, start: int, end: int, kind: str, model: Recogniser) -> Iterator[Found]:
    """Acme Widgets Ltd is also Acme Widgets and Acme, and Jane Roe is also Roe. A mere role is no name."""
    form = LEGAL_FORM.search(text, start, end)
    words = [
        word for word in _WORDS.finditer(text, start, form.start() if form else end) if word[0].isalnum()
    ]
    words = list(itertools.dropwhile(lambda word: word[0].lower() in NEVER_FIRST, words))
    telling = [word for word in words if len(word[0]) > 1 and ROLES.isdisjoint(singulars(word[0]))]
    if not (telling or (form and len(words) > 1)) or PUBLIC.search(text[words[0].start() : end]):
        return
    start, unusual = words[0].start(), [word for word in telling if not _is_ordinary(word[0], model)]
    yield start, end, kind
    if form and telling and (unusual or len(words) > 1):
        yield start, words[-1].end(), kind
        yield start, words[:2][-1].end(), kind
    for word in [*unusual, *telling[-1:]] if kind == "Person" else unusual[:1]:
        if len(word[0]) > 2 and not word[0].islower() and (kind == "Person" or word is words[0]):
            yield *word.span(), kind


def _calmed(word: str, model: Recogniser) -> str:
    return word.lower() if _is_ordinary(word, model) else word.capitalize()


def _is_ordinary(word: str, model: Recogniser) -> bool:
    """Whether it is a number, or also a word in lower case."""
    return word.isdigit() or any(stem in ROLES or stem in LEGAL or model.knows(stem) for stem in stems(word))

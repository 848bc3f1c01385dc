"""Placeholders that stand for a client's words in what the firms read and write."""

import functools
import re
from collections.abc import Iterator
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from enbanc.domain.turn import Turn

MAX_TERMS = 500
MAX_MASKS = 2000
LONGEST_TERM = 200
"""Of the detected ones that a matter remembers."""
LONGEST_MASK = 1000
"""Characters. A longer span gets several placeholders, or the models could swell a text by repeating one."""
RULE: Literal[3] = 3
"""How a new session's placeholders are read. A session keeps its rule, so its text never changes."""

KINDS = ("Party", "Person", "Address", "Email", "Website", "Phone", "Amount", "Name", "Identifier")
_NUMBER = "[0-9]{1,5}(?:-[0-9]{1,5})?"
_UNIT = (
    r"(?i: ?%|[a-rt-z]|s[a-z]| (?:per ?cent|thousand|million|billion"
    r"|(?:(?:business|working|calendar|clear) )?(?:hour|day|week|month|year)s?)\b)"
)
"""What shows a bare label's number to be a quantity: "give the other Party 5 days"."""
_PHRASE = re.compile(r"(?:\b(?!(?i:the|pay|of|for) )[A-Z][A-Za-z]{1,20} (?i:amount)|(?i:third[ -]party))\Z")
"""A label's word as the end of a phrase, such as Principal Amount."""


def _either(kinds: tuple[str, ...]) -> str:
    return "|".join(form for kind in kinds for form in (kind, kind.upper()))


def _begun(words: str) -> str:
    return "|".join(each[:length] for each in words.split("|") for length in range(1, len(each) + 1))


def _unfinished(kinds: tuple[str, ...], sequel: str) -> str:
    """The end of a text that may grow into a placeholder, or whose `sequel` may yet show it to be none."""
    kind = _either(kinds)
    return rf"(?:\[?(?:(?:{kind}) [0-9-]{{0,12}}{sequel}|{_begun(kind)})|\[)\Z"


LABEL = re.compile(rf"(?:{_either(KINDS)}) {_NUMBER}")
"""A placeholder without its brackets, which models often leave out."""
_KIND = f"(?ai:{'|'.join(KINDS)})"
RESPELT = re.compile(rf"{_KIND}[\s_#-]{{0,2}}[0-9]{{1,5}}(?:[-\u2013_][0-9]{{1,5}})?")
"""A label in any case and with any separator, such as party_1. Only in brackets is it surely one."""
_COUNTING = ("one", "two", "three", "four", "five", "six", "seven", "eight", "nine", "ten")
_PARTS = re.compile(rf"(?ai:[0-9]+|{_KIND}|{'|'.join(_COUNTING)})")
_NO_QUANTITY = rf"(?![.,/:-]?[0-9]|{_UNIT})"
_LOOSE = re.compile(
    rf"(?<![A-Za-z]){_KIND}(?:[^\S\n]|[_#-]){{0,2}}(?:(?i:no)\.? ?)?"
    rf"(?:{_NUMBER}|(?ai:{'|'.join(_COUNTING)})\b){_NO_QUANTITY}"
)
"""Words that may be meant as a label, such as Party One."""
_ONE_OF_SEVERAL = re.compile(r"(?i)\b(?:any|each|either|every|other) \Z")
_PLACEHOLDER = {
    1: re.compile(rf"\[{LABEL.pattern}\]|{LABEL.pattern}(?![.,-]?[0-9])"),
    2: re.compile(rf"\[{LABEL.pattern}\]|{LABEL.pattern}{_NO_QUANTITY}"),
    3: re.compile(rf"\[{RESPELT.pattern}\]|{LABEL.pattern}{_NO_QUANTITY}"),
}
_BEFORE_A_UNIT = _unfinished(KINDS, "(?:[.,/:]|(?<=[0-9])s?(?: [A-Za-z]{0,8}){0,2})?")
_UNFINISHED = {
    1: re.compile(_unfinished(KINDS[:-1], "[.,]?")),
    2: re.compile(_BEFORE_A_UNIT),
    3: re.compile(
        rf"{_BEFORE_A_UNIT}|\[(?:{_KIND}[\s_#-]{{0,2}}[0-9\u2013_-]{{0,11}}|(?ai:{_begun('|'.join(KINDS))}))\Z"
    ),
}
_CUT = re.compile(rf"(?:\[[A-Za-z]{{0,10}}(?: [0-9-]{{0,11}})?|{LABEL.pattern}-?)\Z")
_LEFT_OVER = re.compile(
    rf"\[(?:(?i:{'|'.join(KINDS)})(?![a-z])[^][\n]{{0,20}}|[A-Za-z]{{2,20}} {_NUMBER})\]"
    r"|\[[A-Z][A-Za-z][\w'\u2019 /-]{1,40}\]"
    rf"|\b(?P<bare>{_PLACEHOLDER[2].pattern})"
)
"""What looks like a placeholder, also as models misspell or imitate one: [party1], [Date 1], [Full Name]."""
CONTEXT = 40
"""The characters before a text that can change how it is revealed."""
Version = Annotated[int, Meta(ge=0, lt=2**53)]


class Terms(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A user's own choices: words to `hide` that are not detected, and detected ones to `release`."""

    hide: tuple[str, ...] = ()
    release: tuple[str, ...] = ()


class AskedTerms(Terms, frozen=True):
    """Words to `hide` that are not detected, and hidden ones to `release`."""

    hide: Annotated[
        tuple[Annotated[str, Meta(max_length=LONGEST_MASK)], ...], Meta(max_length=MAX_TERMS)
    ] = ()
    release: Annotated[
        tuple[Annotated[str, Meta(max_length=LONGEST_MASK)], ...], Meta(max_length=MAX_TERMS)
    ] = ()
    seen: Version | Annotated[dict[str, Version], Meta(max_length=MAX_TERMS)] = 0
    """The `version` from `POST /v1/masks` when she chose to release, or each term's. Later Hides stand."""

    def seen_for(self, term: str) -> int:
        return self.seen if isinstance(self.seen, int) else self.seen.get(term, 0)


class Mask(msgspec.Struct, frozen=True, omit_defaults=True):
    placeholder: str
    text: str
    shares_stop: bool = False
    """A full stop after the placeholder is the one that `text` ends in, as in Inc."""


class Masking(msgspec.Struct, frozen=True, dict=True, weakref=True):
    """The `prompt` and `messages` that the firms get, the `masks` that undo them, and the user's `terms`.

    `unmatched` has the terms that this request asked to hide, and that hid nothing. `possible_verbs` has the
    words that were hidden with the name after them, and may be no part of it. Each can be released alone.
    `literals` are the words of its constraint, as the firms get them.
    """

    prompt: str
    messages: tuple[Turn, ...]
    masks: tuple[Mask, ...]
    terms: Terms
    unmatched: tuple[str, ...] = ()
    rule: Literal[1, 2, 3] = 1
    possible_verbs: tuple[str, ...] = ()
    literals: tuple[str, ...] = ()

    def reveal(self, text: str, before: str = "", after: str = "") -> str:
        """`text`, between `before` and `after`. A placeholder that the models made up stays as it is."""
        pieces, at = [], int(text[:1] == "." and self._ends_in_a_stop(before))
        for found in _PLACEHOLDER[self.rule].finditer(text + after):
            if found.end() <= len(text) and not (self.rule > 1 and _is_prose(found, before)):
                mask = self._mask(found[0])
                pieces += [text[at : found.start()], mask.text if mask else found[0]]
                at = found.end() + bool(mask and mask.shares_stop and text.startswith(".", found.end()))
        return "".join([*pieces, text[at:]])

    def unfinished(self, text: str) -> str:
        """The end of `text` that cannot be revealed until more is known."""
        return tail[0] if (tail := _UNFINISHED[self.rule].search(text)) else ""

    def reveal_end(self, text: str, before: str, *, cut_off: bool) -> str:
        """The last of a draft. A piece of a placeholder is left out, unless only one term can be meant."""
        piece = _CUT.search(text) if self.rule > 1 else None
        if piece is None or _is_prose(piece, before):
            return self.reveal(text, before)
        begun = piece[0].removeprefix("[")
        begun = begun.capitalize() if self.rule > 2 and begun not in self._masks else begun
        meant = {label.partition("-")[0] for label in self._masks if label.startswith(begun)}
        if not meant:
            return self.reveal(text, before)
        # A bare "Amount 1" may be the start of a figure.
        doubtful = cut_off and (len(meant) > 1 or piece[0].lower().startswith("amount"))
        last = None if doubtful else self._masks.get(begun.removesuffix("-"))
        return self.reveal(text[: piece.start()], before) + (last.text if last else "")

    def unknown_placeholders(self, text: str) -> list[str]:
        """What stands in a revealed `text` as a placeholder: one that was made up, or loosely spelt.

        A bare label that the prompt had is her own word, as when a contract calls its sides Party 1 and 2.
        """
        left = [each for each in _LEFT_OVER.finditer(text) if self.masks or not each["bare"]]
        within = {at for each in left for at in range(*each.span())}
        found = left + [each for each in self._loose_labels(text) if each.start() not in within]
        own = self.own_labels() if found else set()
        words = (each[0] for each in sorted(found, key=re.Match.start) if not _is_prose(each, ""))
        return [each for each in dict.fromkeys(words) if each not in own]

    def own_labels(self) -> set[str]:
        """The prompt's words that look like a bare placeholder."""
        hidden = "\n".join(mask.text for mask in self.masks)
        own = set(LABEL.findall(self.prompt)) - self._masks.keys()
        return own | {*LABEL.findall(hidden), *(each[0] for each in self._loose_labels(hidden))}

    def abridged_prompt(self) -> str:
        """All of it that bears on how the output is revealed."""
        if len(self.prompt) <= CONTEXT:
            return self.prompt
        return "\n".join([*sorted(self.own_labels()), self.prompt[-CONTEXT:]])

    def _mask(self, written: str) -> Mask | None:
        if (label := written.strip("[]")) not in self._masks and self.rule > 2:
            label = plain_label(label) if written[0] == "[" else label.capitalize()
        return self._masks.get(label)

    def _ends_in_a_stop(self, text: str) -> bool:
        """Whether it ends in the placeholder of a name whose full stop may be the sentence's too."""
        last = _PLACEHOLDER[self.rule].fullmatch(text, text.rfind("[")) if text.endswith("]") else None
        return bool(last and (mask := self._mask(last[0])) and mask.shares_stop)

    def _loose_labels(self, text: str) -> Iterator[re.Match[str]]:
        for found in _LOOSE.finditer(text) if self.masks else ():
            is_prose = _ONE_OF_SEVERAL.search(text, max(0, found.start() - CONTEXT), found.start())
            if not is_prose and plain_label(found[0]) in self._masks:
                yield found

    @functools.cached_property
    def _masks(self) -> dict[str, Mask]:
        """By label. From rule 3 on, [PARTY 1] also answers for a [Party 1] that the prompt lacks."""
        masks = {mask.placeholder.strip("[]"): mask for mask in self.masks}
        return {label.capitalize(): masks[label] for label in masks if self.rule > 2} | masks


def plain_label(spelt: str) -> str:
    """Party 1-2 for party_1_2, and Party 1 for PARTY ONE."""
    kind, *numbers = _PARTS.findall(spelt)
    digits = (int(each) if each.isdigit() else _COUNTING.index(each.lower()) + 1 for each in numbers)
    return f"{kind.capitalize()} {'-'.join(map(str, digits))}"


def is_revealed(text: str, at: int) -> bool:
    """Whether a label that starts there would be taken for a placeholder."""
    return bool((label := _PLACEHOLDER[RULE].match(text, at)) and not _is_prose(label, ""))


def _is_prose(label: re.Match[str], before: str) -> bool:
    """Whether what leads up to a bare label shows it to be ordinary words."""
    lead = (before + label.string[max(0, label.start() - CONTEXT) : label.start()])[-CONTEXT:]
    return label[0][0] != "[" and bool(_PHRASE.search(lead + label[0].partition(" ")[0]))

"""Tells a sentence's own words from a name's, where the two touch.

"Require Acme Ltd to pay" and "Target Freight Ltd to pay" have one shape, and the model is often sure that
both open with a name. So a first word that may be a verb is hidden with the name, and she is told.
"""

import re

from enbanc.masking.detect.reading import Reading, Word
from enbanc.masking.match.dictionary import is_base_verb, is_inflected
from enbanc.masking.match.words import GRAMMAR, listed

_OPENING = re.compile(r"(?:\A|[.;?!:)]\s|\n)[-*•\u2013\u2014\"“\s]*\Z")
_FIRST_WORD = re.compile(r"([A-Za-z]{2,20}(?:-[A-Za-z]{2,20})?)(?:\s+|\Z)")
_MADE_VERB = re.compile(r"(?i)[a-z]{3,}(?:ate|i[sz]e|ify)|(?:re|de|un|sub|[a-z]+-)([a-z]{3,})")
"""The shape of one that the dictionary may lack, such as novate or ring-fence."""
_NEXT_SENTENCE = re.compile(r"[\"”’')]*+(?:\s*+\Z|\s++(?:[A-Z][a-z ]|\d++\.)|[^\S\n]*+\n\s*+[^a-z(])")
_NEEDS_ITS_STOP = re.compile(r"(?i)(?:\b(?:inc|corp|co)|\.[a-z])\.\Z")
_AUXILIARIES = listed(
    "are can cannot could did do does had has have hereby is may might must shall should was were will would"
)
_FINITE = _AUXILIARIES - {"do", "have"}
_AFTER_A_NAME = re.compile(r"(?:'s?)? (?=[^(])(?:[^.\n]|\.(?! [A-Z])|(?<!\w{4})\.){0,300}")
"""The rest of its sentence, which a stop after a short word, as in St., does not end.

A name that stands alone, or before a comma or bracket, has none.
"""
_DRAFTING = listed(
    """
    acknowledge add allow amend appoint assign authorise authorize cancel cite compensate constrain declare
    deny deprive describe designate discharge disclose dismiss disqualify draft eliminate entitle exclude
    excuse exempt explain forbid forgive give include indemnify instruct introduce leave let limit make
    nominate obligate oblige omit penalise penalize permit persuade preclude prohibit put redraft reduce
    reimburse reinstate relieve remove rename replace require restrain restrict revise revoke reword rewrite
    shorten soften strengthen subordinate substitute summarise summarize suspend terminate tighten urge waive
    """
)
"""Verbs that open instructions, and hardly any name."""
_DRAFTING_OR_NAMING = listed(
    """
    ask bind commit compel define delete empower expand extend identify increase inform insert invite keep
    mention notify prevent reassure recognise recognize refer refund remind repay request retain swap tell
    warn widen
    """
)
"""Verbs that open instructions, and companies' or people's names too."""
INSTRUCTING = _DRAFTING | _DRAFTING_OR_NAMING


def opens_a_sentence(text: str, start: int) -> bool:
    return bool(_OPENING.search(text[max(0, start - 12) : start]))


def possible_verb(text: str, start: int, end: int) -> tuple[str, int] | None:
    """The first word of the name there and where its rest starts, unless that word is surely no verb.

    A capital shows a name only in mid-sentence.
    """
    first = _FIRST_WORD.match(text, start, end)
    if not first or not (first[1].islower() or opens_a_sentence(text, start)):
        return None
    made = _MADE_VERB.fullmatch(first[1])
    is_verb = is_base_verb(first[1]) or (made and (not made[1] or is_base_verb(made[1])))
    return (first[1], first.end()) if is_verb else None


def ends_a_sentence(text: str, end: int) -> bool:
    """Whether the full stop before that place may end one."""
    return bool(_NEXT_SENTENCE.match(text, end))


def keeps_its_stop(text: str, start: int, end: int) -> bool:
    """Whether the full stop that a legal form there ends in is its own, and not only the sentence's."""
    return bool(_NEEDS_ITS_STOP.search(text, start, end)) or not ends_a_sentence(text, end)


def ends_a_phrase(reading: Reading, last: Word) -> bool:
    """Whether no noun follows it, as one does in "a Shell company"."""
    after = re.match(r" ([a-z]+)", reading.flat[last.end : last.end + 20])
    return not after or after[1] in GRAMMAR | _AUXILIARIES


def is_bare_command(reading: Reading, word: Word) -> bool:
    """Such as the first word of "Revise to say that"."""
    is_verb = word.text.lower() in INSTRUCTING and not has_a_verb_next(reading, word.end)
    return is_verb and opens_a_sentence(reading.text, word.start)


def is_command(reading: Reading, first: Word, end: int) -> bool:
    """Whether a sentence's first word is surely a verb, if a name follows it up to `end`."""
    rest = _AFTER_A_NAME.match(reading.text, end)
    has_no_other_verb = rest and _FINITE.isdisjoint(rest[0].split()) and not has_a_verb_next(reading, end)
    return first.text.lower() in _DRAFTING and bool(has_no_other_verb)


def has_a_verb_next(reading: Reading, end: int) -> bool:
    """Whether one such as "shall" or "pays" follows what ends there."""
    after = re.match(r"\.? ([a-z]+)", reading.flat[end : end + 30])
    return bool(after and _is_finite(after[1]))


def _is_finite(word: str) -> bool:
    return (word in _FINITE or is_inflected(word, "VERB")) and not word.endswith("ing")

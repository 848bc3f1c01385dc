"""Tells a sentence's own words from a name's, where the two touch.

"Require Acme Ltd to pay" and "Target Freight Ltd to pay" have one shape, and the model is often sure that
both open with a name. So a first word is part of the name unless there is evidence that it is a verb.
"""

import re

from enbanc.masking.detect.reading import Reading, Word
from enbanc.masking.match.dictionary import is_base_verb, is_inflected
from enbanc.masking.match.words import GRAMMAR, listed

_OPENING = re.compile(r"(?:\A|[.;?!:)]\s|\n)[-*•\"\s]*\Z")
_NEXT_SENTENCE = re.compile(r"[\"”’')]*+(?:\s*+\Z|\s++(?:[A-Z][a-z ]|\d++\.)|[^\S\n]*+\n\s*+[^a-z(])")
_NEEDS_ITS_STOP = re.compile(r"(?i)(?:\b(?:inc|corp|co)|\.[a-z])\.\Z")
_AUXILIARIES = listed(
    "are can cannot could did do does had has have hereby is may might must shall should was were will would"
)
_FINITE = _AUXILIARIES - {"do", "have"}
_NAMED = 0.6
_AFTER_A_NAME = re.compile(r"(?:'s?)? (?=[^(])(?:[^.\n]|\.(?! [A-Z])|(?<!\w{4})\.){0,300}")
"""The rest of its sentence, which a stop after a short word, as in St., does not end.

A name that stands alone, or before a comma or bracket, has none.
"""
_SURELY_A_NOUN = re.compile(r"(?:\b(?:an?|its|the|their)|'s?) [a-z]+")
_AFTER_AN_OBJECT = re.compile(r" (?:against|for|from|into|until|within) ")
_UNBOUND = listed("allow assume clarify confirm deny ensure give let say specify stipulate suppose")
"""Verbs after which a name may have a verb of its own, or what looks like one: Give Acme Ltd rights."""
DRAFTING = listed(
    """
    acknowledge add allow amend appoint ask assign authorise authorize bind cancel cite commit compel
    compensate constrain declare define delete deny deprive describe designate discharge disclose dismiss
    disqualify eliminate empower entitle exclude excuse exempt expand explain extend forbid forgive give
    identify include increase indemnify inform insert instruct introduce invite keep leave let make mention
    nominate notify obligate oblige omit penalise penalize permit persuade preclude prevent prohibit put
    reassure recognise recognize redraft reduce refer refund reimburse reinstate relieve remind remove rename
    repay replace request require restrain restrict retain revise revoke reword rewrite shorten soften
    strengthen subordinate substitute summarise summarize suspend swap tell terminate tighten urge waive warn
    widen
    """
)
"""Verbs that open instructions, and hardly any name."""
_OBJECT = r" (?:\d|(?:an?|any|more|no) (?!(?:\w+ )?(?:company|corporation)\b)|the [a-z])"
_COMPLEMENTS = {
    _OBJECT: listed("award bill charge grant guarantee invoice lend offer owe pay promise sell send spare"),
    " to ": listed("enable get hold license"),
    " as ": listed("join list name position record show treat use"),
    " from [a-z]": listed("ban bar block drop free protect release shield stop strike"),
    " (?:against|harmless|into|out of|within) ": listed("cut hold insure lock pay protect"),
    r"'s? [^.;\n]{1,60} (?:at|to|on) ": listed("cap change limit lower move raise set tie transfer trigger"),
}
"""What must follow the name, for verbs that open names too."""


def opens_a_sentence(reading: Reading, word: Word) -> bool:
    return bool(_OPENING.search(reading.text[max(0, word.start - 12) : word.start]))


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
    is_verb = word.text.lower() in DRAFTING and not has_a_verb_next(reading, word.end)
    return is_verb and opens_a_sentence(reading, word)


def is_command(reading: Reading, first: Word, end: int) -> bool:
    """Whether a sentence's first word is surely a verb, if a name follows it up to `end`."""
    text, verb, name = reading.flat, first.text.lower(), reading.flat[first.end + 1 : end]
    if verb in _UNBOUND:
        return True
    if has_a_verb_next(reading, end):
        return False
    if verb in DRAFTING:
        return True
    if " " not in name or not is_base_verb(verb):
        return False
    stands_alone = text.count(name) > text.count(f"{first.text} {name}")
    after = text[end : end + 80]
    return (stands_alone and _reads_as_a_command(reading, first, end)) or any(
        verb in verbs and re.match(each, after) for each, verbs in _COMPLEMENTS.items()
    )


def may_be_command(reading: Reading, first: Word, end: int) -> bool:
    """Whether a name's first word is a verb, should the rest prove to be a known party."""
    if not (first.text.istitle() and opens_a_sentence(reading, first) and is_base_verb(first.text)):
        return False
    if not _reads_as_a_command(reading, first, end):
        return False
    chance, kind = reading.apart(first.text, ("Ask",), (".",))
    return chance < _NAMED or (kind != "PER" and bool(_AFTER_AN_OBJECT.match(reading.text, end)))


def _reads_as_a_command(reading: Reading, first: Word, end: int) -> bool:
    """Beside a name the model takes any word for part of it. Apart from that, it tells Shell from Ban."""
    rest = _AFTER_A_NAME.match(reading.text, end)
    if not rest or not _FINITE.isdisjoint(rest[0].split()):
        return False
    words = re.findall("[a-z]+", _SURELY_A_NOUN.sub("", rest[0].lower()))
    if {"and", "or"}.intersection(words) or any(map(_is_finite, words)):
        return False
    if any(is_base_verb(word) for word in words[:1] if word not in GRAMMAR):  # as after a plural
        return False
    return reading.apart(first.text, after=("the", "supplier", ".")).chance < _NAMED


def has_a_verb_next(reading: Reading, end: int) -> bool:
    """Whether one such as "shall" or "pays" follows what ends there."""
    after = re.match(r"\.? ([a-z]+)", reading.flat[end : end + 30])
    return bool(after and _is_finite(after[1]))


def _is_finite(word: str) -> bool:
    return (word in _FINITE or is_inflected(word, "VERB")) and not word.endswith("ing")

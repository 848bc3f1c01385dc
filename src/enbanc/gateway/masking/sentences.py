"""Tells a sentence's own words from a name's, where the two touch.

"Give Acme Ltd a right" and "Swift Acme Ltd has a right" open alike, and the model is often sure that both
open with a name. But the name in an instruction is the subject of no verb.
"""

import re

from enbanc.gateway.masking.dictionary import is_base_verb, is_inflected, lemmas
from enbanc.gateway.masking.reading import Reading, Word
from enbanc.gateway.masking.words import DETERMINERS, GRAMMAR, listed

_OPENING = re.compile(r"(?:\A|[.;?!:)]\s|\n)[-*•\"\s]*\Z")
_NEXT_SENTENCE = re.compile(r"[\"”’')]*+(?:\s*+\Z|\s++(?:[A-Z][a-z ]|\d++\.)|[^\S\n]*+\n\s*+[^a-z(])")
_CLAUSE = re.compile(
    r"(?:'s?|(?:(?:,| and)(?: [A-Z&][\w&'-]*)+)+(?= (?:a|as|for|from|in|to|with) ))?"
    r" (?!(?:of|and|acting|trading|(?:for|in|by|on) (?:its|itself|his|her|and|behalf)) )[a-z\d$£€].*?"
    r"(?=\b(?:that|which|who|whose|if|unless|when|where|whenever|wherever|because|so|but|while|until|once"
    r"|provided|as (?:it|he|she|they))\b|, and |[.;?!](?!\w)|\n(?![a-z])|\Z)",
    re.DOTALL,
)
"""What follows a name, up to the next clause. There is none if it goes on as a party's description does."""
_AUXILIARIES = listed(
    "are can cannot could did do does had has have hereby is may might must shall should was were will would"
)
_BEFORE_A_NOUN = DETERMINERS | listed("all her his its more no that their")
_SAYING = listed("assume clarify confirm ensure say specify suppose")
"""Verbs that a whole clause may follow."""
_GIVEN_NAMES = listed(
    """
    bill bob carol chase chuck don frank grace grant harry hope jack josh mark nick pat pierce rob sally sue
    wade
    """
)
"""Those that are verbs too."""


def opens_a_sentence(reading: Reading, word: Word) -> bool:
    return bool(_OPENING.search(reading.text[max(0, word.start - 12) : word.start]))


def ends_a_sentence(text: str, end: int) -> bool:
    """Whether the full stop before that place may end one."""
    return bool(_NEXT_SENTENCE.match(text, end))


def ends_a_phrase(reading: Reading, last: Word) -> bool:
    """Whether no noun follows it, as one does in "a Shell company"."""
    after = re.match(r" ([a-z]+)", reading.flat[last.end : last.end + 20])
    return not after or after[1] in GRAMMAR | _AUXILIARIES


def is_subject(reading: Reading, last: Word) -> bool:
    """Whether a verb such as "shall" follows it."""
    return not _AUXILIARIES.isdisjoint(reading.flat[last.end : last.end + 10].split()[:1])


def is_bare_command(reading: Reading, word: Word) -> bool:
    """Such as the first word of "Revise to say that"."""
    is_only_verb = is_base_verb(word.text) and "NOUN" not in lemmas(word.text)
    return is_only_verb and opens_a_sentence(reading, word) and is_command(reading, word, 0, word.end)


def is_command(reading: Reading, first: Word, name_words: int, end: int) -> bool:
    """Whether a sentence's first word is a verb, if a name of so many words follows it up to `end`."""
    if first.text.lower() in _SAYING:
        return True
    clause = _CLAUSE.match(reading.text, end, end + 300)
    if not clause or not is_base_verb(first.text):
        return False
    words = re.findall(r"\w+", clause[0])
    infinitives = (at for at, word in enumerate(words) if words[at - 1 : at] == ["to"] and is_base_verb(word))
    words = words[: next(infinitives, None)]
    if words and words[0] in _BEFORE_A_NOUN:
        return True
    if first.text.lower() in _GIVEN_NAMES and (name_words < 2 or not GRAMMAR.isdisjoint(words[:1])):
        return False
    return not any(map(_is_finite_verb, words, ["", *words]))


def _is_finite_verb(word: str, previous: str) -> bool:
    """In doubt it is: rights and limited are no verbs only after such words as "the", "for" and "annual"."""
    if word in _AUXILIARIES:
        return previous != "to"
    is_noun_phrase = previous in GRAMMAR | _BEFORE_A_NOUN | {"s"} or previous.isdigit()
    is_noun_phrase |= previous.islower() and "ADV" not in lemmas(previous) and "NOUN" in lemmas(word)
    return word.islower() and is_inflected(word, "VERB") and not (word.endswith("ing") or is_noun_phrase)

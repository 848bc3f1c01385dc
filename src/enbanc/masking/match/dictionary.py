"""English words and their parts of speech, from LemmInflect's copy of the SPECIALIST Lexicon."""

from collections.abc import Mapping


def lemmas(word: str) -> Mapping[str, tuple[str, ...]]:
    """By part of speech, such as NOUN or VERB. Empty if it is no common word."""
    import lemminflect  # A gateway that never masks need not have the extra.

    found: Mapping[str, tuple[str, ...]] = lemminflect.getAllLemmas(word.lower())
    return found


def is_base_verb(word: str) -> bool:
    return word.lower() in lemmas(word).get("VERB", ())


def is_inflected(word: str, part_of_speech: str) -> bool:
    """Such as the noun Casks, or the verbs owns and agreed."""
    return word.lower() not in lemmas(word).get(part_of_speech, (word.lower(),))

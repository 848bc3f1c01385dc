"""Finds the names of people and organisations.

Every run of capitalised words is a candidate. The model is one witness among several: alone it takes a
contract's defined terms for names, and stops short of a name's end.
"""

import itertools
import re
from collections.abc import Iterator
from typing import NamedTuple

from enbanc.masking.detect.excerpts import is_abstract
from enbanc.masking.detect.reading import WORD, Found, Reading, Word, is_common
from enbanc.masking.detect.recogniser import UNREAD
from enbanc.masking.detect.runs import FORMS, PARTICLE, Run, runs
from enbanc.masking.detect.sentences import (
    INSTRUCTING,
    ends_a_phrase,
    has_a_verb_next,
    is_bare_command,
    is_command,
    keeps_its_stop,
    opens_a_sentence,
    possible_verb,
)
from enbanc.masking.match.words import (
    BODIES,
    CALENDAR,
    DETERMINERS,
    GRAMMAR,
    HONORIFICS,
    ROLES,
    is_generic,
    listed,
)

_LIKELY, _SURE, _CERTAIN = 0.2, 0.6, 0.98
"""The model's chance from which an unusual word counts as a name, an ordinary one does, and an ordinary
one does in a clause that is all capitals."""
_DOUBT = 0.1
"""From which a word at the edge of a name stays in it."""
_KNOWN = 0.8
"""From which words with no context are a name, as Silver Lake is and Modern Slavery is not."""
_LEADING = re.compile(rf"\b(?:{PARTICLE} |(?:al|el|d)['-]){{1,2}}\Z")
_TRAILING = re.compile(r",? (?:Jr|Sr|JR|SR|II|III|IV)\b|-[a-z]{2,5}\b")
_UNCASED = re.compile(
    r"(?:(?=\w)[\u05d0-\u0e7f\u1100-\u11ff\u3040-\ud7ff][\u0900-\u0e7f\u3099\u309a]{0,3}){2,30}"
)
"""A word in a script that has no capitals. Within English text it is nearly always a name."""
_BUILDING = re.compile(
    r"(?i)(?:house|court|park|towers?|cent(?:re|er)|estate|buildings?|place|hall|farm|road|street)$"
)
_NO_FORM = re.compile(r"(?i)(?<=limited) (?:liab|partner|warrant|to\b)")
"""What shows "Limited" to be an adjective."""
_PERSON_BEFORE = re.compile(
    r"(?:/s/|\bI,|_{3}|(?i:\b(?:name|by|per|attn|attention|fao|witness|signed|signature|signatory|contact|to"
    r"|from|cc|present|director|secretary|tenant|lessor|lessee|landlord|guarantor|employee|buyer|seller|payee"
    r"|borrower)\.?:|\b(?:dear|attention of|attn\.?|presence of|before me,?"
    r"|(?:sincerely|faithfully|regards),?|(?:signed|represented|acting|witnessed|executed) by"
    r"|(?:my|his|her|their) (?:son|daughter|wife|husband|brother|sister|nephew|niece|friend|mother|father),?"
    r")))[ _]{0,40}\Z"
)
_PARTY_BEFORE = re.compile(
    r'(?i:\b(?:behalf of|between:?|trading as|t/a|d/b/a|doing business as|c/o)|\(\d\)) "?\Z'
)
_PARTY_AFTER = re.compile(
    r',? \((?:the |hereinafter |together|collectively)[^()]{0,20}"|,? \("'
    r"|,? \((?i:company|registered|passport|born|no\b)|,? (?:By|Per):"
    r"|, (?i:an? (?:\w+ ){0,4}(?:company|corporation|individual|partnership|resident|charity|director)"
    r"|residing|whose registered|director|partner|president|secretary|esq|chief|managing|solicitor|trustee)"
)
_PUBLIC_BODY = re.compile(
    r"(?i)\b(?:acts?|code|convention|directive|regulations?|rules|ordinance|treaty|commission|authority"
    r"|arbitration|stock exchange|revenue service|chamber of commerce|bank of england|federal reserve"
    r"|companies house|land registry|secretary of state|department of|ministry of)\b"
)
_BEFORE_A_NUMBER = re.compile(r"(?i)(?: (?:no|number|registration|ref|id|code))?\.?:? #?")
_BEFORE_A_TERM = re.compile(r"\b(?:[Tt]he|an?|any|all|its) \Z")
_OPENING_PHRASE = re.compile(r"\b(?:After|Before|During|On|Throughout|Under) th(?:e|is) \Z")
_BEFORE_A_ROLE = re.compile(r"\b(?:an?|any|each|every|(?<!known )(?<!trading )as the) \Z")
_CLAUSE = re.compile(r" (?:clause|provision)s?\b")
"""What follows a clause's subject, as in a Modern Slavery clause."""
_AUXILIARY = re.compile(r"(?i) (?:shall|will|may|must|agrees|grants|makes|disclaims)\b")
_NUMBERS = ("Identifier", "Phone")
_OF_A_PLACE = re.compile(r"(?i)\b(?:laws?|courts?|union|company|government)\b")
"""What a place's name may go with and name no party, as in New York Law."""
_FIRMS = listed(
    """
    associates bank capital company group holdings law partners solicitors trust union ventures
    """
)
"""Last words that make a firm's name of common words, as in Settlement Partners."""
_NO_NAME = GRAMMAR | INSTRUCTING | ROLES
_NOT_BEFORE_A_NAME = DETERMINERS | {"its", "their", "other"}


class Name(NamedTuple):
    found: Found
    sure: bool
    """Whether it is certainly a party or a person, and so no line of an address."""


def names(reading: Reading) -> Iterator[Name]:
    text = reading.flat
    if len(re.findall("[A-Za-z]", text)) > len(text) / 2:
        yield from (Name((*found.span(), "Party"), sure=False) for found in _UNCASED.finditer(text))
    yield from _in_lower_case(reading)
    for run in runs(reading):
        form = FORMS.search(text, run[0].end, run[-1].end + 40)
        form = form if form and form.start() <= run[-1].end else None
        own = [word for word in run if not form or word.end <= form.start()]
        end = max(form.end() if form else 0, run[-1].end)
        lead = _words_before_name(reading, own, end)
        run, own = run[lead:], own[lead:]
        if form and not _NO_FORM.match(text, end):
            end -= text[end - 1] == "." and not keeps_its_stop(reading.text, form.start(), end)
            if _is_company(reading, own):
                yield Name((run[0].start, end, "Party"), sure=True)
        elif judged := _judged(reading, run := _trimmed(reading, run)):
            start, end, (kind, sure) = run[0].start, run[-1].end, judged
            if kind == "Person":
                start = van.start() if (van := _LEADING.search(text, max(0, start - 12), start)) else start
                end = trail.end() if (trail := _TRAILING.match(text, end)) else end
            yield Name((start, reading.closed(start, end), kind), sure)


def after_a_verb(reading: Reading, name: Name) -> int | None:
    """Where the rest of it starts, if its first word may be a verb and that rest a name by itself."""
    start, end, _ = name.found
    if not (verb := possible_verb(reading.text, start, end)):
        return None
    rest = WORD.findall(reading.text, verb[1], end)
    return verb[1] if rest and rest[0][0].isupper() and (len(rest) > 1 or not is_common(rest[0])) else None


def _in_lower_case(reading: Reading) -> Iterator[Name]:
    """Such as oakhurst dental llc: the words before a legal form, if one of them is not English."""
    for form in FORMS.finditer(reading.flat):
        at, start, own = reading.index(form.start()), form.start(), list[Word]()
        for word in reversed(reading.words[max(0, at - 4) : at]):
            if not word.text.islower() or word.text in _NO_NAME or reading.flat[word.end : start] not in " ":
                break
            own.append(word)
            start = word.start
        if form[0].islower() and not all(is_common(word.text) for word in own):
            yield Name((start, form.end() - form[0].endswith("."), "Party"), sure=True)


def _words_before_name(reading: Reading, run: Run, end: int) -> int:
    """How many of its first words have their capital as a sentence's opening, or as a defined term."""
    first, rest = run[0], run[1:]
    if not rest or rest[0].gap != " " or _PERSON_BEFORE.search(reading.before(first.start)):
        return 0
    if reading.previous(first) in DETERMINERS:
        is_phrase = _OPENING_PHRASE.search(reading.before(first.start)) and has_a_verb_next(reading, end)
        most = 1 if is_phrase else _LIKELY
        terms = itertools.takewhile(lambda word: is_generic(word.text) and word.guess.chance <= most, run)
        count = len(list(terms))
        adjoins = 0 < count < len(run) and run[count - 1].end + 1 == run[count].start
        return count if adjoins and run[count].gap == " " and not is_common(run[count].text) else 0
    is_name_left = len(rest) > 1 or not is_generic(rest[0].text)
    opens = first.text.istitle() and opens_a_sentence(reading.text, first.start)
    return is_name_left and opens and is_command(reading, first, end)


def _is_company(reading: Reading, run: Run) -> bool:
    """Whether the words before a legal form are its name. Those of "a Delaware Corporation" are not."""
    previous = reading.previous(run[0])
    named = len(run) > 1 or not is_generic(run[0].text) or previous not in DETERMINERS
    return named and not (previous in ("a", "an", "any", "each") and run[0].guess.kind != "PER")


def _trimmed(reading: Reading, run: Run) -> Run:
    """Without the words at its ends that have a capital only because the sentence or the whole clause has.

    A verb stays, since the model takes the first word of Engage Quillon for one, whichever it is.
    """
    if reading.previous(run[0]) in HONORIFICS or _PERSON_BEFORE.search(reading.before(run[0].start)):
        return run
    named = [at for at, word in enumerate(run) if word.guess.chance >= _DOUBT or word.text.lower() in BODIES]
    if not named:
        return run
    opens = run[0].shouted or not re.search(r"[a-z,;] \Z", reading.before(run[0].start))
    opens &= run[0].shouted or not possible_verb(reading.text, run[0].start, run[-1].end)
    first = named[0] if opens and all(reading.model.is_ordinary(word.text) for word in run[: named[0]]) else 0
    return run[first : named[-1] + 1 if _is_shouted_prose(reading, run) else None]


def _is_shouted_prose(reading: Reading, run: Run) -> bool:
    around = reading.before(run[0].start)[-5:] + "|" + reading.flat[run[-1].end : run[-1].end + 6]
    return run[0].shouted and bool(re.search(r"[A-Z]{2},? \||\|,? [A-Z]{2}", around))


def _judged(reading: Reading, run: Run) -> tuple[str, bool] | None:
    """The kind of the name, if a run with no legal form is one, and whether it is sure."""
    start, end, previous = run[0].start, run[-1].end, reading.previous(run[0])
    text, before = reading.flat[start:end], reading.before(start)
    words = [word for word in run if len(word.text) > 1]
    if not words:
        return None
    own = [word for word in words if not is_generic(word.text)]
    telling = [word for word in own if not reading.is_place(word) and word.text.lower() not in CALENDAR]
    chance, guessed = max(word.guess for word in own or words)
    is_person = guessed == "PER" and chance >= _SURE
    is_body = len(words) > 1 and any(word.text.lower() in BODIES for word in words)
    is_firm = len(words) > 1 and words[-1].text.lower() in _FIRMS
    may_be_person = not is_firm or words[-1].text.lower() == "law"
    kind = "Person" if guessed == "PER" and chance >= _LIKELY and may_be_person else "Party"
    if previous in HONORIFICS:
        return "Person", True
    if is_person and len(run) > 1 and previous not in DETERMINERS:
        return kind, True
    if _PUBLIC_BODY.search(text) or _is_label(reading, run):
        return None
    fits = (guessed == "ORG" and is_firm) or (guessed == "PER" and not run[0].shouted)
    if not telling and fits and previous not in _NOT_BEFORE_A_NAME and chance >= _CERTAIN:
        return kind, True
    is_role = _BEFORE_A_ROLE.search(before) and ends_a_phrase(reading, run[-1])
    may_be_subject = (
        _CLAUSE.match(reading.flat, end) and previous in ("a", "an") and not (is_person or is_body)
    )
    is_subject = may_be_subject and reading.apart(text).chance < _KNOWN
    if not own or ((is_role or is_subject) and all(is_common(word.text) for word in run)):
        return None
    if len(run) == 1 and is_bare_command(reading, run[0]):
        return None
    if _PERSON_BEFORE.search(before):
        return "Party" if is_body or guessed == "ORG" else "Person", True
    introduced = _PARTY_BEFORE.search(before) or _PARTY_AFTER.match(reading.flat, end)
    if not telling:
        is_party = (is_body or (introduced and previous not in ("of", "in"))) and len(words) > 1
        return (kind, False) if is_person or (is_party and not _OF_A_PLACE.search(text)) else None
    sure = guessed == "ORG" and chance >= _CERTAIN and len(words) > 1 and not _BUILDING.search(text)
    is_concrete = guessed == "ORG" or not all(is_abstract(word.text) for word in telling)
    if is_body and is_concrete and (chance >= _LIKELY or previous not in DETERMINERS):
        return kind, is_firm or sure
    if introduced and previous not in DETERMINERS:
        return kind, False
    if not is_person and _may_be_defined(reading, run) and min(word.guess.chance for word in own) < _CERTAIN:
        return None
    return (kind, sure) if any(_is_named(reading, word, run) for word in telling) else None


def _may_be_defined(reading: Reading, run: Run) -> bool:
    """Common words in the shape of a defined term: the Casks, or any Grid Connection Costs."""
    has_article = _BEFORE_A_TERM.search(reading.before(run[0].start)) and ends_a_phrase(reading, run[-1])
    has_shape = has_article and (len(run) == 1 or any(is_generic(word.text) for word in run))
    return (
        bool(has_shape)
        and all(is_common(word.text) for word in run)
        and not has_a_verb_next(reading, run[-1].end)
    )


def _is_named(reading: Reading, word: Word, run: Run) -> bool:
    """By the model alone. Blue River is a name, but "the Steering Wheel" is a defined term."""
    chance, kind = word.guess
    if word.guess == UNREAD:  # It was judged where the model read it.
        return False
    if len(run) == 1 and kind != "MISC" and _stands_as_a_party(reading, word):
        return True
    if kind != "PER" and is_abstract(word.text) and (len(run) == 1 or kind != "ORG"):
        # An English word in -ing has a verb that is known, and Xiuying has none.
        is_english = is_common(word.text) or reading.model.is_ordinary(word.text)
        return chance >= _SURE and word.text.lower().endswith("ing") and not is_english
    # In mid-sentence and with no article, a capital marks a name whatever the model says.
    alone = not any(is_generic(each.text) for each in run) and word.text.istitle()
    if (
        alone
        and reading.previous(run[0]) not in DETERMINERS
        and re.search("[a-z] \\Z", reading.before(run[0].start))
    ):
        return chance >= _LIKELY or not word.text.endswith("s")
    if not reading.model.is_ordinary(word.text):
        return chance >= _LIKELY and (word.text.isalpha() or kind == "ORG")
    defined = reading.previous(run[0]) in DETERMINERS or reading.flat[run[0].start - 1 : run[0].start] == '"'
    if kind != "PER" and _is_shouted_prose(reading, run):
        return kind == "ORG" and chance >= _CERTAIN
    if defined and sum(not is_generic(each.text) for each in run) < 2:
        return False
    return chance >= _SURE and (kind != "MISC" or not any(is_generic(each.text) for each in run))


def _stands_as_a_party(reading: Reading, word: Word) -> bool:
    """Such as Alliance or Momentum, with no article: before a verb of its own, or else in mid-sentence."""
    if reading.previous(word) in _NOT_BEFORE_A_NAME or word.guess.chance < _LIKELY:
        return False
    is_inside = word.text.istitle() and re.search("[a-z],? \\Z", reading.before(word.start))
    return bool(_AUXILIARY.match(reading.flat, word.end) or (is_inside and word.guess.chance >= _KNOWN))


def _is_label(reading: Reading, run: Run) -> bool:
    """Such as the abbreviation before a number, or a form's "Title:" and what it gives."""
    end = run[-1].end
    number = _BEFORE_A_NUMBER.match(reading.flat, end)
    is_short = len(run) == 1 or (len(run) == 2 and not run[-1].text.istitle() and len(run[-1].text) < 5)
    if number and is_short and run[-1].guess.kind != "PER" and reading.kind_at(number.end()) in _NUMBERS:
        return True
    line = reading.text[max(0, run[0].start - 60) : run[0].start]
    is_job = re.search(r"(?i)\b(?:title|its|occupation|position): (?:[a-z]+,? ){0,5}\Z", line)
    return bool(is_job) and " of " not in line[-4:] and run[-1].guess.kind != "PER"

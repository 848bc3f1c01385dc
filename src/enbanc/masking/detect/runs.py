"""Groups capitalised words into runs, each of which may be one name."""

import re
from collections.abc import Iterator, Sequence

from enbanc.masking.detect.reading import Reading, Word, is_common, is_wrap
from enbanc.masking.match.words import (
    BODIES,
    CALENDAR,
    DETERMINERS,
    GRAMMAR,
    HONORIFICS,
    ROLES,
    is_among,
    is_generic,
)

Run = Sequence[Word]

_FORM_NAME = (
    r"(?:(?i:inc|corp|ltda?|pty|pte|pvt|sdn|bhd|gmbh|mbh|ll[cp]|lllp|pllc|plc|sarl|s\.a r\.l|srl|oyj|d\.o\.o"
    r"|sp\. z o\.o|kabushiki kaisha|s\.?a\.? de c\.?v|l\.l\.[cp]|s\.p\.a|s\.r\.[lo]|s\.a\.(?:s|r\.l))"
    r"|Co|CO(?! \d)|[LS]\.[PL]|[SNP]\.A|[NB]\.V|P\.C|K\.K|A\.S|e\.V|A/S|ApS|Oy|SpA|Kft|LP|SA|NV|BV|AG"
    r"|AB|SE|SAS|KG|KK|ASA|DAC|CIC|ULC|FZE|FZCO|PJSC|JSC|(?<=[a-z] )AS"
    r"|(?=[A-Z])(?i:limited|incorporated|corporation))"
)
_FORM = rf"{_FORM_NAME}(?![^\W_]|(?<=\b[A-Z]{{2}}) (?:[A-Z]\d|\d{{4}}))"
JOINED_FORMS = re.compile(f"{_FORM_NAME}{{1,4}}", re.IGNORECASE)
"""As in a domain's name: ptyltd."""
FORMS = re.compile(rf"(?:(?:,? (?:& )?|-)\(?{_FORM}(?:\.(?![\w.]))?(?:\)(?= L))?){{1,4}}")
"""A company's legal form, or several, as in GmbH & Co. KG."""
PARTICLE = (
    r"(?:d[aeiou]|d[aeo]s|del|della|de[nr]|l[ae]|van|von|te[nr]|zu|bin"
    r"|bint[ie]?|ibn|al|el|y|e|et|'t|wa|ap|af|ben|mac|[sd]/o)"
)

_LINK = re.compile(rf"[ '-]| ?[&+] ?|[sS]' | (?:{PARTICLE} ){{1,2}}| (?:al|el|d|l)['-]")
_JOINER = re.compile(r"(?i) (?:and|of|for)(?: the)? ")
_FORM_AHEAD = re.compile(rf"(?: (?:of )?[A-Z]\w+){{0,2}},? {_FORM}")
_BODY_AHEAD = re.compile(rf"(?: [A-Z]\w+){{0,2}} (?=[A-Z])(?i:{'|'.join(sorted(BODIES))})\b")
_SHORT_WORDS = re.compile(r"(?: [a-z]{1,4}){1,2} ")
_YEAR = re.compile(r" (?:19|20)\d\d ")
_DAY = re.compile(r"\d(?:st|nd|rd|th)?(?: day of| of)? \Z")
_HAS_A_SEAT = ("bank", "university", "college", "institute", "society", "school", "church", "estate")
_NAMED_AFTER = ("borough", "city", "county", "district", "house", "town")
_BEFORE_A_TERM = DETERMINERS | {"all", "and", "or"}
_LONGEST = 12
"""Words."""


def runs(reading: Reading) -> Iterator[Run]:
    run: list[Word] = []
    for word in reading.words:
        if _may_be_named(reading, word, adjoins=bool(run) and run[-1].end + len(word.gap) == word.start):
            if run and (len(run) == _LONGEST or not _is_linked(reading, run, word)):
                yield run
                run = []
            run.append(word)
    if run:
        yield run


def _may_be_named(reading: Reading, word: Word, *, adjoins: bool) -> bool:
    """`adjoins` says that the word before it may be."""
    lower, after = word.text.lower(), reading.flat[word.end : word.end + 40]
    is_person = word.guess.kind == "PER" and word.guess.chance > 0.6
    if reading.kind_at(word.start):
        return False
    if word.text.isdigit():
        if (adjoins and word.gap == "-") or re.match("-[A-Z][a-z]", after):  # A-1 and 7-Eleven
            return len(word.text) < 3
        return len(word.text) > 2 and bool(re.match(rf"(?: [A-Z]\w+){{0,2}} {_FORM}", after))
    if word.text.islower():
        return is_person and len(lower) > 3 and not reading.model.is_ordinary(lower)
    if len(lower) == 1:
        # The A of "A. Meridian lends" is a paragraph's letter, and that of "A. J. Roe" an initial.
        opens = not adjoins and bool(re.search(r"(?:^|\n|\. )\Z", reading.text[: word.start][-2:]))
        if opens and after.startswith(". "):
            return is_person or bool(re.match(r"\. [A-Z]\.", after))
        return (
            after.lstrip()[:1] in (".", "'", "&", "-")
            or "&" in word.gap
            or (lower not in "ai" and word.gap != "'")
        )
    if lower in HONORIFICS:
        return not re.match(r"\.? [A-Z]", after) and (adjoins or is_person)
    if is_among(lower, ROLES):
        names_a_firm = (
            lower in BODIES or _FORM_AHEAD.match(after) or (lower[-1] == "s" and word.guess.chance > 0.6)
        )
        return adjoins and word.gap == " " and bool(names_a_firm)
    if lower in CALENDAR:
        return not (_DAY.search(reading.before(word.start)) or re.match(r",? \d", after))
    return lower not in GRAMMAR or (word.text.istitle() and is_person)


def _is_linked(reading: Reading, run: Run, word: Word) -> bool:
    last, text = run[-1], reading.flat
    gap, ahead = reading.text[last.end : word.start], text[word.start : word.start + 60]
    if form := FORMS.match(text, last.end):
        return word.start < form.end()
    if (form := FORMS.search(text, run[0].end, word.end + 20)) and form.start() < last.end:
        return word.start < form.end()
    if gap == "\n":
        return is_wrap(reading.text, last.end)
    if gap in (".", ". "):
        return len(last.text) == 1 or last.text.lower() == "st"
    if gap == " (":
        return bool(re.match(rf"[\w. ]{{1,20}}\)(?: [A-Z]\w+){{0,2}} {_FORM}", ahead))
    if gap == ") ":
        return "(" in text[run[0].start : last.start]
    if gap == ", ":
        partners = re.match(r"(?:[A-Z]\w+, )?[A-Z]\w+ & [A-Z]", ahead)
        return len(run) < 3 and not is_generic(last.text) and bool(partners)
    joiner = reading.words[reading.index(last.end)].guess
    if gap.lower() == "'s ":
        return (
            (joiner.kind == "ORG" and joiner.chance > 0.6)
            or not is_common(word.text)
            or (word.text.lower() in BODIES and not is_among(word.text, ROLES))
        )
    if _JOINER.fullmatch(gap):
        # The model tells "Roe and Sons" from "Roe and Doe".
        is_seat = last.text.lower() in _HAS_A_SEAT and "and" not in gap.lower()
        if not is_seat and _is_defined_term(reading, run, word):
            return False
        is_firm = "and" in gap.lower() and re.match(r"(?i)(?:sons?|co|company|partners|associates)\b", ahead)
        return is_seat or bool(is_firm) or (joiner.kind == "ORG" and joiner.chance > 0.6)
    if _YEAR.fullmatch(gap):
        return bool(re.match(r"(?:[A-Z]\w+ ){0,2}(?:Trust|Fund|Settlement)\b", ahead))
    if _SHORT_WORDS.fullmatch(gap) and joiner.chance > 0.6 and gap.strip() not in GRAMMAR - {"an"}:
        return True
    return bool(_LINK.fullmatch(gap) or _LINK.fullmatch(last.text[-1] + gap))


def _is_defined_term(reading: Reading, run: Run, owner: Word) -> bool:
    """Such as the Trade Secrets of Acme Ltd, or of Acme Group. The model takes all of that for one name.

    The owner must be a whole name by itself, since the Legal Services of Acme may indeed be one.
    """
    if run[-1].text.lower() in _NAMED_AFTER:
        return False
    text, is_term = reading.flat, all(is_generic(word.text) for word in run)
    if reading.previous(run[0]) not in _BEFORE_A_TERM:
        return False
    if _FORM_AHEAD.match(text, owner.end) and not (reading.is_place(owner) and FORMS.match(text, owner.end)):
        return all(is_common(word.text) for word in run)
    is_whole = bool(_BODY_AHEAD.match(text, owner.end))
    return is_term and is_whole and not (is_generic(owner.text) or reading.is_place(owner))

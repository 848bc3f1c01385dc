"""Finds addresses. A street, a postcode or a label gives one away, and it grows over its other parts."""

import itertools
import re
from collections.abc import Iterable, Iterator

from enbanc.masking.detect.reading import Found, Reading
from enbanc.masking.match.words import (
    CALENDAR,
    GRAMMAR,
    HONORIFICS,
    PUBLIC,
    ROLES,
    is_among,
    is_generic,
    listed,
)

_NAME = r"(?:[A-Z][\w'-]{0,30}\.?|\d{1,3}(?:st|nd|rd|th))"
_HOUSE = r"(?:\d{1,6}[A-Za-z]?|One|Two|Three|Four|Five|Six|Seven|Eight|Nine|Ten)"
_STREET = (
    "street|avenue|road|boulevard|lane|crescent|terrace|gardens|mews|quay|wharf|parkway|highway|plaza|cottages?|farm"
    "|(?:business|industrial|science|retail|trading) (?:park|estate)"
)
_STREET_AFTER_A_NUMBER = (
    f"{_STREET}|drive|way|place|square|court|circle|close|row|center|centre|park|loop|trail|pike|hill|grove|walk"
    "|rise|green|parade|view|yard|gate|broadway|alley|approach|circus|esplanade|embankment|heights|ridge|run|path"
    "|vale|villas|meadows?|passage|promenade|turnpike|freeway|expressway|circuit|crossing|st|ave|rd|blvd|dr|ln|pl"
    "|sq|ct|pkwy|hwy|cres|ter|house|tower"
)
_STREET_FIRST = (
    "rue|avenue|boulevard|chemin|quai|impasse|allee|route|via|viale|corso|piazza|calle|carrer|carrera|avenida|avda"
    "|av|paseo|plaza|rua|praca|alameda|jalan|jl|ul|ulica|aleja|soi|place"
)
_STREET_SUFFIX = (
    "strasse|str|weg|platz|allee|gasse|ring|damm|ufer|straat|laan|gracht|plein|kade|singel|gatan|gata|gade|vagen|veien"
    "|vej|katu|tie|utca|caddesi|sokak"
)
_UNIT = (
    "flat|suite|ste|apartment|apt|unit|floor|level|room|plot|lot|block|building|villa|shop|office|tower"
    "|studio"
)
_BOX = r"p\.? ?o\.? box|(?-i:Box)|post office box|gpo box|private bag|locked bag|postfach|postbus|apartado"
_US_STATE = (
    "A[KLRZ]|C[AOT]|D[CE]|FL|GA|HI|I[ALN]|K[SY]|LA|M[ADEINOST]|N[CDEHJMVY]|O[HKR]|PA|RI|S[CD]|T[NX]|UT|V[AT]"
    "|W[AIVY]"
)
_SHAPES = (
    # 14 Harbour Street, 7 Mill Close, 31 cromwell road, Station Road
    rf"{_HOUSE},? (?:{_NAME} ){{0,4}}(?=[A-Z])(?i:broadway|{_STREET})",
    rf"{_HOUSE},? (?:{_NAME} ){{1,4}}(?=[A-Z])(?i:{_STREET_AFTER_A_NUMBER})",
    r"\d{1,5} (?:[a-z]{3,20} ){1,2}(?:street|avenue|road|lane)(?:, [a-z]{3,20}(?= [a-z]\w?\d))?",
    rf"(?!The |THE |Wall ){_NAME} (?=[A-Z])(?i:{_STREET})(?! (?!North|South|East|West)[A-Z][A-Za-z]{{2}})",
    # 18 rue des Ecuries, Via della Spiga 26, Industriestrasse 14
    rf"{_HOUSE},? (?:bis |ter )?(?i:{_STREET_FIRST})\.?(?: [a-z']{{1,5}}){{0,2}} ?[A-Z]\w*",
    rf"(?=[A-Z]|ul\.)(?i:{_STREET_FIRST})\.?(?: [a-z']{{1,5}}){{0,2}}(?: {_NAME}){{1,4}},? \d{{1,5}}",
    rf"[A-Z][\w-]{{1,30}} ?(?i:{_STREET_SUFFIX})\.? \d{{1,4}}[a-zA-Z]?",
    # PO Box 12, and Flat 4 with what follows it
    rf"(?i:{_BOX}) \w?\d{{1,7}}",
    rf"(?=[A-Z])(?i:{_UNIT})\.? (?:No\. ?|#)?(?:\d{{1,5}}[A-Za-z]?|[A-Z]\d{{0,4}}),? (?=[A-Z\d])\w+",
    # Postcodes: British, Canadian, Irish, American and Australian
    r"[A-Z]{1,2}\d[A-Z\d]? ?\d[ABD-HJLNP-UW-Z]{2}",
    r"[A-Z]\d[A-Z] ?\d[A-Z]\d",
    r"[A-Z]\d[\dW] (?=\w{0,3}\d)[A-Z][A-Z\d]{3}",
    rf"(?<=[a-z,] )(?:{_US_STATE}) \d{{5}}",
    r"(?:NSW|VIC|QLD|TAS|WA|SA|ACT|NT) (?!19|20[1-3])\d{4}",
)
_ANCHOR = re.compile(rf"\b(?:{'|'.join(_SHAPES)})\b")
_POSTCODE = re.compile(r"(?!(?:19|20)\d\d$)\d{4,6}")
_LABEL = re.compile(
    r"(?i:address(?: is| for \w+)?:?|(?:office|offices|seat|business|premises|property|resid\w+|lives?"
    r"|living|located|situated?|domiciled|based|headquarter\w+|deliver\w+)(?: is| are)? at"
    r"|(?:premises|property) known as|office:|premises:|property:) \Z"
)
_LINKS = listed(
    """
    al am an and at bis d da das de del dell della den der des di do dos du el en im l la le les of on rue sur
    ter the upon van y andar etage piso chome ku shi cho dong gu ro floor suite unit flat c o near off
    """
)
"""Words in lower case that an address may hold."""
_LAST = listed("ku shi cho dong gu ro floor andar etage piso chome")
_JOINS = re.compile(r"[.)]?,? ?[#(]?|,?[\n\t]|[-/']| [-&] |\.[\n\t]|[°]?, ")
_ABBREVIATIONS = listed("st ave rd blvd dr ln pl sq ct no apt ste str av jl kav ul co mt ft bldg fl hwy pkwy")
_BEFORE_OF = listed("Avenue Isle Republic States District City North South East West")
_NUMBERED = re.compile(
    r"(?i: number| no)?[.:]{0,2} (?!\d{5}-\d{4}\b|\d{5}-\d{3}\b|\d{3}-\d{4}\b)(?:\d[ .-]?){8}"
)
"""What follows the label of a number that is no postcode."""
_ALSO_PLACES = frozenset(("uk", "usa", "uae", "id"))
_PARTING = re.compile("[,\n\t]")
_PART = re.compile(
    rf"(?i)\b(?:(?:{_UNIT}|cent(?:re|er)|court|estate)s?|united|uk|usa|uae|no|[a-z])\b(?! shares)"
)
"""What keeps a part that has only common words in an address."""
_NAMED_HOUSE = re.compile(
    r"\b(?!Companies|Clearing)[A-Z][\w']{2,20} (?=[A-Z])(?i:house|hall|lodge|manor|barn|grange|chambers|mill)"
    r"(?:, |,?\n)[A-Z\d]\w+|(?i:\b[a-z]{1,2}\d[a-z\d]? \d[abd-hjlnp-uw-z]{2})\b(?<!nd|rd|th|st)"
)
_LONGEST = 24
"""Words on each side of what gave it away."""


def addresses(reading: Reading, names: Iterable[Found]) -> Iterator[Found]:
    """An address does not grow over any of `names`. Most passages have none, and then those are not drawn."""
    words = reading.words
    anchors = [
        (reading.index(found.start()), reading.index(found.end()) - 1)
        for pattern in (_ANCHOR, _NAMED_HOUSE)
        for found in pattern.finditer(reading.flat if pattern is _ANCHOR else reading.text)
    ]
    if not (anchors := sorted([*anchors, *_hinted(reading)])):
        return
    spans, end = list(names), 0
    barred = [
        bool(reading.kind_at(word.start)) or any(a <= word.start < b for a, b, _ in spans) for word in words
    ]
    for first, last in anchors:
        if words[last].end > end and not barred[last] and not _is_prose(reading, first, last):
            first, last = _grown(reading, barred, first, -1), _grown(reading, barred, last, 1)
            end = reading.closed(words[first].start, words[last].end)
            yield words[first].start, end, "Address"


def _hinted(reading: Reading) -> Iterator[tuple[int, int]]:
    """A number beside a town, a house's number before one, or what follows a label such as "residing at"."""
    words = reading.words
    towns = [
        word.guess.kind == "LOC" and word.guess.chance > 0.5 and word.text[0].isupper() for word in words
    ]
    for at, (word, after) in enumerate(itertools.pairwise(words)):
        if after.gap == " " and any(
            towns[at + n] and _POSTCODE.fullmatch(words[at + 1 - n].text) for n in (0, 1)
        ):
            yield at, at + 1
        labelled = not word.text.islower() and _LABEL.search(reading.before(word.start)[-30:])
        numbered = (
            word.text[0].isdigit() and len(word.text) < 6 and after.gap == " " and after.text[0].isupper()
        )
        if not (labelled or numbered or (reading.previous(word) == "of" and word.text[0].isupper())):
            continue
        last, parted = at, False
        while not parted and last + 1 < min(len(words), at + 7) and _continues(reading, last + 1, 1):
            last += 1
            parted = bool(_PARTING.search(words[last].gap))
        if not all(is_generic(each.text) or each.text.isdigit() for each in words[at : last + (not parted)]):
            in_town = (
                parted
                and towns[last]
                and (numbered or (last > at + 1 and not reading.is_place(words[last - 1])))
            )
            if in_town or (labelled and (parted or numbered)):
                yield at, last


def _is_prose(reading: Reading, first: int, last: int) -> bool:
    """Such as "10 Business Days", "3 March" and "Clause 4 The Court"."""
    words = reading.words[first : last + 1]
    dated = len(words) > 1 and words[1].text.lower() in CALENDAR and not words[-1].text.isalpha()
    cited = re.search(r"(?i)\b(?:clause|section|schedule|article) \Z", reading.flat[: words[0].start][-10:])
    return (
        dated
        or bool(cited)
        or any(word.text.lower() in GRAMMAR - _LINKS - {"a", "in", "or", "me", "no"} for word in words)
    )


def _grown(reading: Reading, barred: list[bool], at: int, step: int) -> int:
    """The furthest word in one direction that belongs to the address. Commas and lines part it."""
    words = reading.words
    parts: list[tuple[str, list[int]]] = [("", [at])]
    stopped_by = "\n"
    for each in range(at + step, max(-1, min(len(words), at + step * _LONGEST)), step):
        gap = words[max(each, each - step)].gap
        if barred[each] or not _continues(reading, each, step):
            stopped_by = gap
            break
        if _PARTING.search(gap):
            parts.append((gap, []))
        parts[-1][1].append(each)
    if len(parts) > 1 and stopped_by == " " and "," not in parts[-1][0]:
        # Only part of that line fits, so it is a sentence or a person's, unless it holds a number.
        parts[-1][1][:] = parts[-1][1] * any(not words[each].text.isalpha() for each in parts[-1][1])
    for gap, part in parts:
        texts = [words[each].text for each in part]
        is_other = all(is_generic(text) or text.isdigit() for text in texts) and any(map(str.isalpha, texts))
        if gap and (gap == "\t" or (is_other and not _PART.search(" ".join(texts)))):
            break
        kept = [
            each for each in part if not words[each].text.islower() or words[each].text not in _LINKS - _LAST
        ]
        at = kept[-1] if kept else at
    return at


def _continues(reading: Reading, at: int, step: int) -> bool:
    """Whether this word may be the next of an address that is read in that direction."""
    word, lower = reading.words[at], reading.words[at].text.lower()
    left, right = reading.words[at - (step > 0)], reading.words[at + (step < 0)]
    if not _JOINS.fullmatch(right.gap) or reading.text[word.end : word.end + 1] in (":", "@"):
        return False
    if (
        "." in right.gap
        and "," not in right.gap
        and len(left.text) > 1
        and left.text.lower() not in _ABBREVIATIONS
    ):
        return False
    if "(" in right.gap and not (step > 0 and reading.text[word.end : word.end + 2] == "),"):
        return False
    if word.text.islower() and not word.text[0].isdigit():
        if lower in ("and", "at", "of", "on", "the") and word.gap != "-":
            return lower == "of" and at > 0 and reading.words[at - 1].text in _BEFORE_OF
        return (
            lower in _LINKS
            or lower in _UNIT.split("|")
            or (len(lower) < 3 and lower not in GRAMMAR and reading.text[word.end :][:1] == ".")
        )
    if lower in GRAMMAR:  # ON, IN, OR and ME are also provinces and states.
        opens_a_name = lower == "the" and word.gap != ". "
        return len(lower) == 1 or (
            not word.shouted and (opens_a_name or word.text in ("No", "On", "ON", "IN", "OR", "ME"))
        )
    is_label = is_among(lower, ROLES) or lower in HONORIFICS - {"dr"} or lower in PUBLIC - _ALSO_PLACES
    if _NUMBERED.match(reading.flat, word.end):
        return False
    return not is_label and not (word.text.isdigit() and len(word.text) > 6)

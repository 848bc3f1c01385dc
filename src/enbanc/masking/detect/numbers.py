"""Finds phone numbers and the numbers of accounts, companies, people and things.

A number with a wrong check digit is as telling as a right one, so shape and label decide what is hidden. The
libraries add what has too few digits for that, and tell a phone number from the rest.
"""

import re
from collections.abc import Iterator

from enbanc.masking.detect.reading import Found, Reading
from enbanc.masking.match.words import GRAMMAR, PUBLIC

_REGIONS = ("US", "GB", "AU", "DE", "FR", "IN")
"""Whose national phone formats are tried. Other countries' numbers are hidden as identifiers."""
_PART = r"(?:[A-Za-z]{0,12}\d[A-Za-z\d]{0,34}|[A-Z]{1,6})(?![^\W_])"
_JOIN = r"(?:[ ./:-]| - |\) ?-?| ?\(|,(?=\d{3}\b)|-[a-z]{2}-)"
_CANDIDATE = re.compile(rf"(?<![^\W_])(?:\+ ?)?\(?{_PART}(?:{_JOIN}{_PART}){{0,11}}")
_PIECE = re.compile(r"[^ ]+")
_LABEL = re.compile(
    r"(?i:\b(?:nos?|nr|n°|num|numbers?|ref|references?|id|identifier|a/c|acct|account|code|passport|licen[cs]e"
    r"|registration|register|registered|reg|policy|claim|case|docket|file|invoice|order|serial|card"
    r"|ending(?: in)?|plate|routing|iban|swift|bic|ifsc|vat|tax|folio|parcel|patent|badge|bar|matter|title"
    r"|permit|certificate)\b|#"
    r"|\b(?-i:[A-Z][a-z]?[A-Z]{1,5})\b)(?:[ .:#)\"'-]{0,4}(?:is|being|of|was|under)?){0,2}[ (]{0,2}\Z"
)
_PHONE_LABEL = re.compile(
    r"(?i)\b(?:tel|telephone|phone|ph|fax|facsimile|mobile|mob|cell|call|dial)\b[^\d]{0,16}\Z"
)
_EXTENSION = re.compile(r"(?i),? ?\(?(?:ext(?:ension)?\.?|x) ?\d{1,6}\b")
_CITED = re.compile(
    r"(?:(?i:\b(?:sections?|clauses?|articles?|art|paragraphs?|rules?|regulations?|directives?|decision|schedules?"
    r"|exhibits?|annex|chapter|part|form|version|act|law|pages?)|§)|\b(?:ISO|IEC|EN|BS|SI|NIST|SP|ASC|IFRS|AES|SHA"
    r"|U\.?S\.?C|C\.?F\.?R))[. ]{0,2}(?:\((?:EU|EC|EEC)\) )?(?:(?i:no)\.? )?\Z"
)
_DATE = r"\d{1,2}[./-]\d{1,2}[./-](?:19|20)\d\d|(?:19|20)\d\d[./-]\d\d?[./-]\d\d?|[0-3]?\d/[0-3]?\d/\d\d"
_TIME = r"\d\d?[.:]\d\d(?:[ap]m)?"
_HARMLESS = re.compile(
    rf"{_DATE}|(?:FY ?)?(?:19|20)\d\d(?: ?[/-] ?(?:19|20)?\d\d)?|{_TIME}(?: ?- ?{_TIME})?"
    r"|\d\d?(?:\.\d\d?){0,4}(?:\(\w{1,3}\)?){0,3}|\d{1,3}(?:st|nd|rd|th)|COVID-19|24/7(?:/365)?|\(\d\d?\)?"
)
"""Dates, years, times, clause numbers and ordinals."""
_QUANTITY = re.compile(r"\d{1,3}(?:,\d{3})+(?:\.\d+)?|\d{1,4}\.\d{1,4}")
_BANK_CODE = re.compile(r"\b[A-Z]{4} ?[A-Z]{2} ?[A-Z\d]{2}(?: ?[A-Z\d]{3})?\b")
_IBAN = re.compile(r"(?i)\b[a-z]{2}\d\d(?: ?[a-z\d]{4}){2,7}(?: ?[a-z]{0,3}\d{1,3})?\b")
_BANK_LABEL = re.compile(r"(?i)\b(?:swift|bic)\b[^\d]{0,12}\Z")


def numbers(reading: Reading) -> Iterator[Found]:
    from stdnum import bic, iban  # A gateway that never masks need not have the extra.

    text = reading.text.replace("\t", "\n")
    for found in _IBAN.finditer(reading.flat):
        if iban.is_valid(found[0], check_country=False):
            yield *found.span(), "Identifier"
    for found in _BANK_CODE.finditer(text):
        labelled = _BANK_LABEL.search(reading.before(found.start()))
        if labelled or (bic.is_valid(found[0]) and re.fullmatch(r"\S*(?:\d|XXX)\S*", found[0])):
            yield *found.span(), "Identifier"
    for found in _CANDIDATE.finditer(text):
        if (span := _trimmed(reading, found)) and (kind := _kind(reading, *span)):
            extension = _EXTENSION.match(text, span[1]) if kind == "Phone" else None
            yield span[0], extension.end() if extension else span[1], kind


def _trimmed(reading: Reading, found: re.Match[str]) -> tuple[int, int] | None:
    """Without the label, the words in capitals or the amount that stand next to the number."""
    pieces = list(_PIECE.finditer(found.string, *found.span()))

    def is_other(piece: re.Match[str]) -> bool:
        word = piece[0].strip("().:-").lower()
        is_word = word.isalpha() and (len(word) > 3 or word in PUBLIC or (len(word) > 1 and word in GRAMMAR))
        return not word or is_word or bool(reading.kind_at(piece.start()))

    digits = [at for at, piece in enumerate(pieces) if re.search(r"\d", piece[0]) and not is_other(piece)]
    if not digits:
        return None
    first, last = digits[0], digits[-1]
    # In "KRS 123456" the letters are the label. In "ref: DPS 123456" and "DE 123456" they belong to it.
    labelled = _LABEL.search(reading.before(found.start()))
    while first > 0 and not is_other(prefix := pieces[first - 1]) and (labelled or len(prefix[0]) < 3):
        first -= 1
    while last + 1 < len(pieces) and not is_other(pieces[last + 1]) and pieces[last + 1][0][0] != "(":
        last += 1
    start, end = pieces[first].start(), pieces[last].end()
    number = found.string[start:end]
    start += number[0] == "(" and ")" not in number
    return start, reading.closed(start, end)


def _kind(reading: Reading, start: int, end: int) -> str | None:
    number, before = reading.flat[start:end], reading.before(start)
    digits, has_letters = sum(map(str.isdigit, number)), any(map(str.isalpha, number))
    if _CITED.search(before) or _CITED.search(re.split(r"(?<=\D)\d", number)[0]) or "U.S.C" in number:
        return None
    if digits > 5 and (number.startswith(("+", "00 ")) or _PHONE_LABEL.search(before)):
        return "Phone"
    if (
        all(_HARMLESS.fullmatch(part) or part.isalpha() for part in number.split())
        and len(re.findall(r"\d+", number)) < 3
    ):
        return None
    if _HARMLESS.fullmatch(number) or re.match(_DATE, number):
        return None
    if _LABEL.search(before):
        return "Identifier" if digits + has_letters > 3 or (digits > 1 and len(number) > 4) else None
    if _QUANTITY.fullmatch(number):
        return None
    if digits > 6 and not has_letters and _is_phone(number):
        return "Phone"
    return "Identifier" if digits > 5 or (has_letters and digits > 1 and len(number) > 5) else None


def _is_phone(number: str) -> bool:
    import phonenumbers

    def is_valid(region: str) -> bool:
        try:
            return phonenumbers.is_valid_number(phonenumbers.parse(number, region))
        except phonenumbers.NumberParseException:
            return False

    return not number.isdigit() and any(map(is_valid, _REGIONS))

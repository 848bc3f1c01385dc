"""A number in the style of a list. The styles have Word's names (`ST_NumberFormat`)."""

import contextlib
import string

from num2words import num2words

from enbanc.documents.document import Remark

_MOST = 32_767
"""Word counts no further. The limit also bounds the formats that repeat a letter."""
_ROMAN = (
    *((1000, "m"), (900, "cm"), (500, "d"), (400, "cd"), (100, "c"), (90, "xc"), (50, "l")),
    *((40, "xl"), (10, "x"), (9, "ix"), (5, "v"), (4, "iv"), (1, "i")),
)
_RUSSIAN = "абвгдежзиклмнопрстуфхцчшщыэюя"
_REPEATING = {
    "lowerLetter": string.ascii_lowercase,
    "upperLetter": string.ascii_uppercase,
    "russianLower": _RUSSIAN,
    "russianUpper": _RUSSIAN.upper(),
    "chicago": "*†‡§",
}
"""After z come aa and bb."""
_SERIES = {
    "decimalEnclosedCircle": [chr(0x2460 + at) for at in range(20)],
    "decimalEnclosedCircleChinese": [chr(0x2460 + at) for at in range(10)],
    "decimalEnclosedParen": [chr(0x2474 + at) for at in range(20)],
    "decimalEnclosedFullstop": [chr(0x2488 + at) for at in range(20)],
    "ideographTraditional": list("甲乙丙丁戊己庚辛壬癸"),
}
"""Past their ends Word writes digits."""
_ZEROS = {"decimalFullWidth": "０", "decimalFullWidth2": "０", "thaiNumbers": "๐", "hindiNumbers": "०"}
_PATTERNS = {
    "decimal": "{}",
    "decimalHalfWidth": "{}",
    "decimalZero": "{:02}",
    "001, 002, 003, ...": "{:03}",
    "0001, 0002, 0003, ...": "{:04}",
    "00001, 00002, 00003, ...": "{:05}",
    "hex": "{:X}",
    "numberInDash": "- {} -",
    "none": "",
    "bullet": "",
}
_WORDS = {"cardinalText": "cardinal", "ordinalText": "ordinal", "ordinal": "ordinal_num"}
_COUNTING = "chineseCounting", "chineseCountingThousand", "japaneseCounting", "taiwaneseCountingThousand"


def numeral(count: int, style: str, language: str, remarks: set[Remark]) -> str:
    if style in _PATTERNS:
        return _PATTERNS[style].format(count)
    if not 0 < count <= _MOST:
        return str(count)
    if letters := _REPEATING.get(style):
        rounds, at = divmod(count - 1, len(letters))
        return letters[at] * (rounds + 1)
    if style in ("lowerRoman", "upperRoman"):
        return _roman(count) if style == "lowerRoman" else _roman(count).upper()
    if series := _SERIES.get(style):
        return series[count - 1] if count <= len(series) else str(count)
    if zero := _ZEROS.get(style):
        return "".join(chr(ord(zero) + int(digit)) for digit in str(count))
    if style in _COUNTING and count < 100:  # from there on, Chinese and Japanese differ
        return str(num2words(count, lang="ja"))
    if style in _WORDS:
        with contextlib.suppress(NotImplementedError, AttributeError, TypeError):  # not in this language
            return str(num2words(count, lang=language.replace("-", "_"), to=_WORDS[style])).capitalize()
    remarks.add(Remark.NUMERALS)
    return str(count)


def _roman(count: int) -> str:
    letters = ""
    for worth, sign in _ROMAN:
        times, count = divmod(count, worth)
        letters += sign * times
    return letters

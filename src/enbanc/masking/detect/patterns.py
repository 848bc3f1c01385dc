"""Emails, websites and amounts, in plain text. Matching takes linear time."""

import re

_DIGITS = r"\d(?:[\d,.']{0,20}\d)?(?: \d{3}\b){0,4}"
_SCALE = r"(?: ?(?i:thousand|million|billion|bn|mm|[km])\b)"
_FIGURE = f"{_DIGITS}{_SCALE}?"
_NOT_MONEY = r"(?i: ?%| per ?cent|(?: business| working| calendar)?[ -](?:hour|day|week|month|year)s?\b)"
_JOIN = r"(?: ?- ?|,? (?i:to|and|or|through) )"
_UP_TO = rf"(?:{_JOIN}(?>{_FIGURE})(?!\w|{_NOT_MONEY}|[ -][A-Z][a-z]))"
"""The rest of a range. In doubt a figure is money, unless its unit or a name follows it."""
_CURRENCY = (
    r"(?:(?:\b(?:U\.?S\.?D?|CAD?|Cdn|AU?|NZ|HK|[SR]) ?)?[$€£¥₹₪₩]"
    r"|\b(?:USD|EUR|GBP|CHF|CAD|AUD|JPY|RMB|CNY|HKD|SGD|INR|NIS|SEK|Rs\.?))"
)
_MONEY = r"(?i:(?:u\.?s\.? |united states |canadian )?(?:dollars?|euros?|pounds|yen|yuan|francs|cents)\b)"
_NUMBER = (
    "(?i:one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|hundred|thousand|million|billion"
    "|(?:twen|thir|four?|for|fif|six|seven|eigh|nine)(?:teen|ty))"
)

_WRAP = r"\n(?:>[ \t]?){0,8}"
_HOST_PART = rf"(?:[\w-]|(?<=-){_WRAP}){{1,63}}"

EMAIL = re.compile(
    rf"\b(?:[\w.+'-]|(?<=-){_WRAP}){{1,64}}(?:{_WRAP})?@(?:{_WRAP})?"
    rf"{_HOST_PART}(?:\.(?:{_WRAP}(?=[a-z]))?{_HOST_PART}){{1,5}}"
)
"""It may wrap, also onto a quoted line, beside its @, after a hyphen, or after a dot of its host."""
_ENDINGS = r"com|net|org|io|ai|eu|de|co\.uk|org\.uk|com\.au"
_SITE = rf"(?:[\w-]{{1,63}}\.){{1,3}}(?:{_ENDINGS}|{_ENDINGS.upper()})\b"
LINK_PIECE = r"[^\s<>\"”]*[\w/]"
LINK_START = rf"\b(?:(?i:[a-z]{{2,10}}://|www\.)|{_SITE}(?:[/?#]|:(?=\d)))"
LINK = re.compile(LINK_START + LINK_PIECE)
CUT_LINK_START = rf"{LINK_START}|\b(?:(?i:https?:/?)|{_SITE})(?=[^\S\n]*{_WRAP}[^\S\n]*/)"
"""What may be all of a link that its first line has."""
LINK_SIGN = re.compile(
    rf"[.:](?:/|(?i:(?<=www.)|(?<=http.)|(?<=https.)|(?<=\.)(?:{_ENDINGS})))" r"[^\s<>\"”]*+[\s>]*+/?"
)
"""From a sign that each link has, and that is quick to find, to the end of what can show it to be one."""
DETAILS = {
    "Website": re.compile(rf"{LINK.pattern}|\b{_SITE}"),
    "Amount": re.compile(
        rf"{_CURRENCY} ?{_FIGURE}{_UP_TO}{{0,4}}(?: {_MONEY})?"
        rf"|\b{_FIGURE}(?:{_JOIN}{_FIGURE}){{0,4}} ?(?:{_MONEY}|{_CURRENCY}(?! ?\d|\w))"
        rf"|\b{_NUMBER}(?:(?: |{_JOIN}){_NUMBER}){{0,24}} (?:and \w\w/100 )?{_MONEY}"
        rf"(?: \({_FIGURE}\))?"
    ),
}

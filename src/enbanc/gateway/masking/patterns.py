"""Emails, websites and amounts, in plain text. Every repetition is bounded, so matching takes linear time."""

import re

_FIGURE = r"\d(?:[\d,.']{0,20}\d)?(?: \d{3}\b){0,4}(?: ?(?i:thousand|million|billion|bn|mm|[km])\b)?"
_CURRENCY = (
    r"(?:(?:\b(?:U\.?S\.?D?|CAD?|Cdn|AU?|NZ|HK|[SR]) ?)?[$€£¥₹₪₩]"
    r"|\b(?:USD|EUR|GBP|CHF|CAD|AUD|JPY|RMB|CNY|HKD|SGD|INR|NIS|SEK|Rs\.?))"
)
_MONEY = r"(?i:(?:u\.?s\.? |united states |canadian )?(?:dollars?|euros?|pounds|yen|yuan|francs|cents)\b)"
_NUMBER = (
    "(?i:one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|hundred|thousand|million|billion"
    "|(?:twen|thir|four?|for|fif|six|seven|eigh|nine)(?:teen|ty))"
)

_HOST_PART = r"(?:[\w-]|(?<=-)\n){1,63}"

EMAIL = re.compile(rf"\b[\w.+'-]{{1,64}}\n?@\n?{_HOST_PART}(?:\.(?:\n(?=[a-z]))?{_HOST_PART}){{1,5}}")
"""It may wrap beside its @, or after a dot or a hyphen of its host."""
LINK = re.compile(r"\b(?:https?://|www\.)[^\s<>\"”]{0,2000}[\w/]")
DETAILS = {
    "Website": re.compile(
        rf"{LINK.pattern}|\b(?:[\w-]{{1,63}}\.){{1,3}}(?:com|net|org|io|ai|eu|de|co\.uk|org\.uk|com\.au)\b"
    ),
    "Amount": re.compile(
        rf"{_CURRENCY} ?{_FIGURE}|\b{_FIGURE} ?(?:{_MONEY}|{_CURRENCY}(?! ?\d|\w))"
        rf"|\b{_NUMBER}(?:[ -](?:and )?{_NUMBER}){{0,12}} (?:and \w\w/100 )?{_MONEY}"
    ),
}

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

DETAILS = {
    "Email": re.compile(r"\b[\w.+'-]{1,64}@[\w-]{1,63}(?:\.[\w-]{1,63}){1,5}"),
    "Website": re.compile(
        r"\b(?:(?:https?://|www\.)[^\s<>\"”]{0,200}[\w/]|(?:[\w-]{1,63}\.){1,3}(?:com|net|org|io|ai|eu|de|co\.uk|org\.uk|com\.au)\b)"
    ),
    "Amount": re.compile(
        rf"{_CURRENCY} ?{_FIGURE}|\b{_FIGURE} ?(?:{_MONEY}|{_CURRENCY}(?! ?\d|\w))"
        rf"|\b{_NUMBER}(?:[ -](?:and )?{_NUMBER}){{0,12}} (?:and \w\w/100 )?{_MONEY}"
    ),
}

"""What has a shape that gives it away. Every repetition is bounded, so matching takes linear time."""

import re

_WORD = r"(?:[A-Z]\.|[A-ZÀ-Þ][\w'’&-]{0,30})"
_WORDS = rf"{_WORD}(?: {_WORD}){{0,3}}"

_POSTCODE = r"(?:\d{5,6}(?:-\d{4})?|[A-Z]{1,2}\d[A-Z\d]? ?\d[A-Z][A-Z\d]|(?<=[A-Z]{2} )\d{4})\b"
_STREET = (
    r"(?:(?i:street|avenue|road|boulevard|drive|lane|way|place|plaza|square|court|parkway|highway|circle"
    r"|terrace|close|crescent|gardens|row|quay|wharf|center|centre|park|loop|trail|pike|hill)\b"
    r"|(?i:st|ave|rd|blvd|dr|ln|pl|sq|ct|pkwy|hwy)\b\.?)"
)
_UNIT = r"(?:(?i:suite|ste\.?|floor|unit|level|room|apt\.?|building) ?#?\w{1,6}|\w{3,10} (?i:floor))"
_HOUSE = r"(?:\d{1,6}[A-Za-z]?(?:[-/]\d{1,5})?|One|Two)"
_FIRST_LINE = (
    rf"(?:{_HOUSE},? (?:(?:(?:{_WORD}|\d{{1,3}}(?:st|nd|rd|th)) ){{1,4}}(?=[A-Z]){_STREET}|Broadway)"
    r"(?:,? [NS]\.?[EW]\b\.?| (?:North|South|East|West)\b)?"
    r"|(?i:p\.? ?o\.? box|post office box) \d{1,7}"
    r"|[A-Z][\w-]{2,30}(?:stra(?:ss|ß)e|weg|platz|allee|straat|laan|gatan|gade|vej) \d{1,4}\w?"
    rf"|{_HOUSE},? (?i:rue|avenue|boulevard) (?:(?:d\w{{1,2}}|of) (?:l\w |the )?)?{_WORDS}"
    rf"|(?:Via|Calle|Rua) {_WORDS},? \d{{1,4}}\b)"
)
_NEXT = r"(?:,? |,?\n ?)"
_TOWN = rf"(?:{_NEXT}(?:{_WORDS}{_NEXT}){{1,3}}{_POSTCODE}|, (?:\d{{4,5}} )?{_WORDS})"

_FIGURE = (
    r"\d(?:[\d,.'\xa0\u202f]{0,20}\d)?(?: \d{3}\b){0,4}(?: ?(?i:thousand|million|billion|bn|mm|[km])\b)?"
)
_CURRENCY = (
    r"(?:(?:\b(?:U\.?S\.?D?|CAD?|Cdn|AU?|NZ|HK|[SR]) ?)?[$€£¥₹₪₩]"
    r"|\b(?:USD|EUR|GBP|CHF|CAD|AUD|JPY|RMB|CNY|HKD|SGD|INR|NIS|SEK|Rs\.?))"
)
_MONEY = r"(?i:(?:u\.?s\.? |united states |canadian )?(?:dollars?|euros?|pounds|yen|yuan|francs|cents)\b)"
_NUMBER = (
    "(?i:one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|hundred|thousand|million|billion"
    "|(?:twen|thir|four?|for|fif|six|seven|eigh|nine)(?:teen|ty))"
)

_FORM = (
    r"(?:(?:Inc|INC|Corp|CORP|Ltd|LTD|Co|CO|Pty|Pte)\b\.?|L\.L\.[CP]\.|L\.P\.|[SN]\.A\.|[NB]\.V\.|S\.p\.A\."
    r"|(?:LL[CP]|LP|SA|NV|BV|PLC|plc|GmbH|AG|AB|SE|SAS|SARL|Oy|ApS|A/S|Holdings|Incorporated|Corporation)\b"
    r"|(?:Limited|LIMITED|CORPORATION)\b(?! [A-Z]))"
)
_FORMS = rf"(?:,? {_FORM}){{1,3}}"
_TITLE = "|".join(rf"(?<=\b{title} )|(?<=\b{title}\. )" for title in ("Mr", "Ms", "Mrs", "Dr"))

DETAILS = {
    "Email": re.compile(r"\b[\w.+'-]{1,64}@[\w-]{1,63}(?:\.[\w-]{1,63}){1,5}"),
    "Website": re.compile(
        r"\b(?:(?:https?://|www\.)[^\s<>\"”]{0,200}[\w/]|[\w-]{2,63}\.(?:com|net|org|io|ai|co\.uk)\b)"
    ),
    "Phone": re.compile(
        r"(?<![\w.])(?:\+\d[\d ().-]{7,18}\d|(?:1-)?\(?\d{3}\)?[ .-]?\d{3}[ .-]\d{4}"
        r"|0\d{2,4} \d{3,4} ?\d{3,4})\b"
    ),
    "Address": re.compile(
        rf"\b(?:(?:{_UNIT}, )?{_FIRST_LINE}(?:{_NEXT}{_UNIT})?{_TOWN}?|{_WORDS}, {_WORDS},? {_POSTCODE})"
    ),
    "Amount": re.compile(
        rf"{_CURRENCY} ?{_FIGURE}|\b{_FIGURE} ?(?:{_MONEY}|{_CURRENCY}(?! ?\d|\w))"
        rf"|\b{_NUMBER}(?:[ -](?:and )?{_NUMBER}){{0,12}} (?:and \w\w/100 )?{_MONEY}"
    ),
}
NAMES = {
    "Party": re.compile(
        rf"\b(?:\d{{0,4}}{_WORD}|\d{{6,8}})(?: (?:& )?\(?{_WORD}\)?){{0,5}}{_FORMS}"
        rf"|\b(?!The |Each |Any ){_WORD} {_WORDS} Company\b"
    ),
    "Person": re.compile(rf"(?:{_TITLE}|(?<=/s/ )){_WORDS}"),
}
LEGAL_FORM = re.compile(rf"{_FORMS}$")

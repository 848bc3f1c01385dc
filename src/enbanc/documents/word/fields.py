"""Fields. Most save what they show as a result, but for some Word works it out from the instruction."""

import re
from dataclasses import dataclass, field
from xml.etree.ElementTree import Element

from enbanc.documents.document import UNKNOWN, Remark
from enbanc.documents.word.package import find, is_on, number
from enbanc.documents.word.styles import first, value_in
from enbanc.documents.word.symbols import symbol

BLANK = "_____"
"""A space that is left to be filled in."""
_NEVER_SHOWN = {"", "ADVANCE", "ASK", "PRINT", "PRIVATE", "RD", "SET", "TA", "TC", "XE"}
_MAY_SHOW_NOTHING = {"ADDIN", "IF", "SEQ"}
_WORDS = re.compile(r'"([^"]*)"|(\\.|[^\s"\\]+)')


@dataclass(slots=True)
class Field:
    form: Element | None = None
    """`ffData`, which holds the state of a check box or a drop-down."""
    code: list[str] = field(default_factory=list)
    """The pieces of the instruction."""
    separated: bool = False
    """Whether the instruction has ended, and the result begun."""
    kind: str = ""
    arguments: list[str] = field(default_factory=list)
    has_result: bool = False

    def end_instruction(self) -> None:
        kind, *self.arguments = [quoted or bare for quoted, bare in _WORDS.findall("".join(self.code))] or [
            ""
        ]
        self.kind = kind.upper()

    @property
    def shows_result(self) -> bool:
        return self.separated and self.kind not in ("ASK", "SET", "FORMDROPDOWN", "FORMCHECKBOX")

    def switch(self, name: str) -> str:
        """The argument after a switch such as `\\f`."""
        pairs = zip(self.arguments, self.arguments[1:], strict=False)
        return next((argument for before, argument in pairs if before.lower() == name), "")

    def worked_out(self, font: str, remarks: set[Remark]) -> str:
        """What it shows if no result was read."""
        match self.kind:
            case "FORMDROPDOWN":
                menu = find(self.form, "ddList")
                entries = [] if menu is None else [each.get("val", "") for each in menu.iterfind("listEntry")]
                chosen = number(value_in([menu], "result") or value_in([menu], "default"))
                return entries[chosen] if 0 <= chosen < len(entries) else BLANK
            case "FORMCHECKBOX":
                state = first([find(self.form, f"checkBox/{name}") for name in ("checked", "default")], ".")
                return "☒" if is_on(state) else "☐"
            case "FORMTEXT":
                return BLANK
            case "SYMBOL" if self.arguments:
                code = self.arguments[0]
                return symbol(code, 10 if code.isdecimal() else 16, self.switch("\\f") or font, remarks)
            case "MACROBUTTON" | "GOTOBUTTON":
                return "".join("".join(self.code).split(maxsplit=2)[2:]).strip()
            case kind if kind in _NEVER_SHOWN or kind in _MAY_SHOW_NOTHING or self.separated:
                return ""
        remarks.add(Remark.FIELD)
        return UNKNOWN

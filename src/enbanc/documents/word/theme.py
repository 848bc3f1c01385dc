"""The colours of a document's theme."""

from xml.etree.ElementTree import Element

from enbanc.documents.colours import colour

_ROLES = {"background1": "bg1", "background2": "bg2", "text1": "t1", "text2": "t2", "tx1": "t1", "tx2": "t2"}
_ROLES |= {"hlink": "hyperlink", "folHlink": "followedHyperlink"}
_USUAL_MAPPING = {"bg1": "light1", "t1": "dark1", "bg2": "light2", "t2": "dark2"}
_SLOTS = {"light1": "lt1", "dark1": "dk1", "light2": "lt2", "dark2": "dk2"}
_SLOTS |= {"hyperlink": "hlink", "followedHyperlink": "folHlink"}


class Theme:
    """The document's settings say which of its colours has each role, such as the background's."""

    def __init__(self, part: Element, settings: Element) -> None:
        slots = part.iterfind("themeElements/clrScheme/*")
        self._slots = {slot.tag: _stated(paint) for slot in slots for paint in slot}
        mapping = settings.find("clrSchemeMapping")
        self._mapping = _USUAL_MAPPING | ({} if mapping is None else mapping.attrib)

    def paint(self, paint: Element) -> str:
        """The colour of a fill before any tint, or nothing if the theme lacks it."""
        return self._named(paint.get("val", "")) if paint.tag == "schemeClr" else _stated(paint)

    def chosen(self, setting: Element, kind: str = "Color") -> str:
        """Its `themeColor` or `themeFill`, which overrules the plain value. Nothing if it is tinted."""
        prefix = "theme" if kind == "Color" else f"theme{kind}"
        tinted = any(setting.get(prefix + change, "FF").upper() != "FF" for change in ("Tint", "Shade"))
        return "" if tinted else self._named(setting.get(f"theme{kind}", ""))

    def _named(self, name: str) -> str:
        role = _ROLES.get(name, name)
        slot = self._mapping.get(role, role)
        return self._slots.get(_SLOTS.get(slot, slot), "")


def _stated(paint: Element) -> str:
    return colour(paint.get("lastClr") or paint.get("val", ""))

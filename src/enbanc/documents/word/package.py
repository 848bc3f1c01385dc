"""The XML parts of a Word file.

A part is opened only when it is needed, so a broken link to a picture does no harm.
Names lose their namespaces, in which alone Strict Open XML differs here.
"""

import itertools
import posixpath
import sys
import zipfile
from collections.abc import Iterator
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

MOST_FORMATS = 20_000
"""That are remembered. A file in which all differ would otherwise take several times the memory."""
_MOST_SETTINGS = 1_000
_MAX_PART_BYTES = 256 << 20
_FORMATS = "rPr", "pPr", "tcPr", "trPr"
_OFF = "0", "false", "off"


class Package:
    """Raises KeyError if there is no Word document in the archive."""

    def __init__(self, archive: zipfile.ZipFile) -> None:
        self._archive = archive
        self._entries = {entry.filename.lower(): entry for entry in archive.infolist()}
        name = dict(self._links("").values())["officeDocument"]
        self.main, self._main_links = self._part(name), self._links(name)
        if (body := self.main.find("body")) is None:
            raise KeyError("body")
        self.body = body

    def related(self, kind: str) -> Element:
        """The document's part of that kind, or an empty one."""
        names = (name for each, name in self._main_links.values() if each == kind and name in self._entries)
        return next(map(self._part, names), Element(kind))

    def margins(self) -> Iterator[Element]:
        """The headers and footers that some section uses."""
        used = {each.get("id") for tag in ("header", "footer") for each in self.body.iter(f"{tag}Reference")}
        names = {name for link, (_, name) in self._main_links.items() if link in used}
        return map(self._part, names & self._entries.keys())

    def _part(self, name: str) -> Element:
        entry = self._entries[name]
        if entry.file_size > _MAX_PART_BYTES:
            raise OSError(0, f"it unpacks to more than {_MAX_PART_BYTES >> 20} MiB")
        formats = _Formats()
        with self._archive.open(entry) as content:
            for _, element in ElementTree.iterparse(content):
                element.tag = _local(element.tag)
                if element.tag == "t" and not len(element):  # Its white space is kept whatever it says.
                    text = element.text and sys.intern(element.text)
                    element.clear()
                    element.text = text
                elif attributes := element.items():
                    element.attrib = {_local(key): stated for key, stated in attributes}
                # A long file has few formats, and each would take more memory than the text that it is for.
                if len(element) and element[0].tag in _FORMATS and element[0].find("sectPr") is None:
                    element[0] = formats.shared(element[0])
        root: Element = element
        return root

    def _links(self, source: str) -> dict[str, tuple[str, str]]:
        """By its id, the kind and the name of each part to which `source` refers."""
        folder, name = posixpath.split(source)
        index = posixpath.join(folder, "_rels", f"{name}.rels")
        return {
            link.get("Id", ""): (
                link.get("Type", "").rpartition("/")[2],
                posixpath.normpath(posixpath.join(folder, link.get("Target", ""))).lstrip("/").lower(),
            )
            for link in (self._part(index) if index in self._entries else ())
        }


class _Formats:
    def __init__(self) -> None:
        self._whole: dict[str, Element] = {}
        self._settings: dict[str, Element] = {}
        """The latest."""

    def shared(self, own: Element) -> Element:
        """An equal format that came before, or else this one, with any of its settings that did."""
        if (content := _content(own)) in self._whole:
            return self._whole[content]
        if len(self._whole) < MOST_FORMATS:
            self._whole[content] = own
        if len(self._settings) > _MOST_SETTINGS:
            self._settings.clear()
        own[:] = [self._settings.setdefault(_content(setting), setting) for setting in own]
        return own


def _content(element: Element) -> str:
    return repr([(each.tag, len(each), *each.items()) for each in element.iter()])


def _local(name: str) -> str:
    return sys.intern(name.rpartition("}")[2])


def find(parent: Element | None, path: str) -> Element | None:
    return None if parent is None else parent.find(path)


def value(parent: Element | None, path: str, default: str = "") -> str:
    setting = find(parent, path)
    return default if setting is None else setting.get("val", default)


def number(text: str | None, default: int = 0) -> int:
    try:
        return int(text or "")
    except ValueError:
        return default


def is_on(switch: Element | None, attribute: str = "val", default: str = "on") -> bool:
    return switch is not None and switch.get(attribute, default) not in _OFF


def alternative(choices: Element) -> Element:
    """Of `AlternateContent`, the first branch with text, or else the one in the oldest terms.

    Word shows the first. Some programs write only a picture of it in the last.
    """
    worded = (branch for branch in choices if branch.find(".//t") is not None)
    return next(itertools.chain(worded, filter(len, reversed(choices))), Element("Fallback"))

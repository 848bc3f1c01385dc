"""An equation on one line, with brackets where its layout grouped the terms."""

from collections.abc import Callable
from xml.etree.ElementTree import Element

from enbanc.documents.scripts import subscript, superscript
from enbanc.documents.word.package import is_on, value


def equation(element: Element, read_run: Callable[[Element], str]) -> str:
    def parts(name: str, of: Element = element) -> list[str]:
        return [equation(each, read_run) for each in of.iterfind(name)]

    def part(name: str) -> str:
        return "".join(parts(name))

    def setting(name: str, default: str) -> str:
        return value(element, f"{element.tag}Pr/{name}", default)

    def scripts() -> str:
        return subscript(part("sub")) + superscript(part("sup"))

    if element.find(f"{element.tag}Pr/ctrlPr//del") is not None:
        return "".join(equation(each, read_run) for each in element)
    match element.tag:
        case "r":
            return read_run(element)
        case "del" | "moveFrom":
            return ""
        case "f":
            bar = "¦" if setting("type", "") == "noBar" else "/"
            return f"({_grouped(part('num'))}{bar}{_grouped(part('den'))})"
        case "sSub" | "sSup" | "sSubSup":
            return part("e") + scripts()
        case "sPre":
            return scripts() + part("e")
        case "rad":
            return f"{superscript(part('deg'))}√({part('e')})"
        case "d":
            return setting("begChr", "(") + setting("sepChr", "|").join(parts("e")) + setting("endChr", ")")
        case "nary":
            return f"{setting('chr', '∫')}{scripts()}({part('e')})"
        case "func":
            return f"{part('fName')} {part('e')}"
        case "limLow" | "limUpp":
            return part("e") + (subscript if element.tag == "limLow" else superscript)(part("lim"))
        case "acc":
            return _grouped(part("e")) + setting("chr", "\u0302")
        case "bar":
            return _grouped(part("e")) + ("\u0305" if setting("pos", "bot") == "top" else "\u0332")
        case "m":
            return "[" + "; ".join(", ".join(parts("e", row)) for row in element.iterfind("mr")) + "]"
        case "eqArr":
            return "; ".join(parts("e"))
        case "oMathPara":
            return "; ".join(parts("oMath"))
        case "phant" if (show := element.find("phantPr/show")) is not None and not is_on(show):
            return ""
        case _:
            return "".join(equation(each, read_run) for each in element)


def _grouped(term: str) -> str:
    return term if len(term) == 1 or term.isdecimal() else f"({term})"

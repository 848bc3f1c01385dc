"""Word files that are written by hand, in the terms of ECMA-376."""

import io
import zipfile

import docx

_WORD = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
_LINK = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml"
STYLES = """
<w:style w:type="character" w:styleId="Aside"><w:rPr><w:vanish/></w:rPr></w:style>
<w:style w:type="paragraph" w:styleId="Note"><w:rPr><w:vanish/></w:rPr></w:style>
<w:style w:type="paragraph" w:styleId="SmallNote"><w:basedOn w:val="Note"/></w:style>
<w:style w:type="paragraph" w:styleId="Ring"><w:basedOn w:val="Ring"/></w:style>
"""


def run(text, properties=""):
    return f"<w:r><w:rPr>{properties}</w:rPr><w:t xml:space='preserve'>{text}</w:t></w:r>"


def paragraph(*runs, style="Normal", mark="", properties=""):
    settings = f"<w:pStyle w:val='{style}'/>{properties}<w:rPr>{mark}</w:rPr>"
    return f"<w:p><w:pPr>{settings}</w:pPr>{''.join(runs)}</w:p>"


def bare(element):
    return f"<w:r><w:{element}/></w:r>"


def field(instruction, result):
    begin, separate, end = (bare(f"fldChar w:fldCharType='{step}'") for step in ("begin", "separate", "end"))
    return begin + instruction + separate + result + end


def row(content, properties=""):
    return f"<w:tr><w:trPr>{properties}</w:trPr><w:tc>{content}</w:tc></w:tr>"


def word_file(path, body, *swaps, **parts):
    """A file as python-docx saves it, with this body.

    Each swap replaces text in every part. Each of `parts` gives the content of a part, whose id is its kind.
    """
    saved = io.BytesIO()
    docx.Document().save(saved)
    swaps = [("<w:body>", f"<w:body>{body}"), ("</w:styles>", f"{STYLES}</w:styles>"), *swaps]
    with zipfile.ZipFile(saved) as source:
        contents = {name: source.read(name) for name in source.namelist()}
    for kind, content in parts.items():
        if (name := f"word/{kind}.xml") not in contents:
            link = f"<Relationship Id='{kind}' Type='{_LINK}/{kind}' Target='{kind}.xml'/>"
            declared = f"<Override PartName='/{name}' ContentType='{_TYPE}.{kind}+xml'/>"
            swaps += [
                ('Target="styles.xml"/>', f'Target="styles.xml"/>{link}'),
                ("</Types>", f"{declared}</Types>"),
            ]
        contents[name] = f"<w:{kind} xmlns:w='{_WORD}'>{content}</w:{kind}>".encode()
    with zipfile.ZipFile(path, "w") as target:
        for name, content in contents.items():
            for old, new in swaps:
                content = content.replace(old.encode(), new.encode())
            target.writestr(name, content)
    return path

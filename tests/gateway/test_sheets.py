from pathlib import Path

import pytest

from enbanc.cli.sheets import Person, SheetError, read_people

PEOPLE = [Person("Müller, Zoë", "firm-01"), Person("Ada", "firm-02")]


@pytest.mark.parametrize(
    "text",
    [
        'name,firm\n"Müller, Zoë",firm-01\nAda,firm-02',
        '\ufeffName,Firm\r\n"Müller, Zoë",firm-01\r\nAda,firm-02\r\n,\r\n',
        "sep=;\nFIRM ;Office; name;\nfirm-01;Bonn;Müller, Zoë;\n\nfirm-02;;Ada\xa0;\n",
        "Lawyers, 2027\t\r\t\rname\tfirm\rMu\u0308ller, Zoe\u0308\tfirm-01\r"
        "name\tfirm\rAda\tfirm-02\rAda\tfirm-02\r",
        'name,firm\n"Müller,  Zoë" ,firm-01\nAda,firm-02\n"MÜLLER,\xa0ZOË",Firm-01\nA\u200bda,firm-02,',
        'name,firm,note,seat\n"Müller, Zoë",firm-01,"1 High St,\nBonn, NRW",4\nAda,firm-02,a 27" screen,5',
    ],
    ids=[
        "plain",
        "Excel",
        "semicolons and other columns",
        "a title, tabs and repeats",
        "case and spacing",
        "notes",
    ],
)
def test_a_sheet_reads_the_same_however_it_was_saved(tmp_path: Path, text: str) -> None:
    (tmp_path / "a.csv").write_bytes(text.encode())
    assert read_people(tmp_path / "a.csv") == PEOPLE


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("name,firm\nZoë,a".encode("cp1252"), "CSV UTF-8"),
        ("name,firm\nAda,a".encode("utf-16-le"), "CSV UTF-8"),
        (b"Ada,firm-02", "no header row"),
        (b"name,firm,name\n", "two columns"),
        (b"name,firm\nDoe, Jane,a", "line 2: more cells"),
        (b"name,firm\nAda,a\nTotal", "line 3: the firm is empty"),
        (b'name,firm\nAda,"a\nBob,b\n', "line break"),
        (b'name,firm,note\nAda,a,"on leave\nBob,b\n', "line 2: an unclosed quote"),
        (b'name,firm,note\nAda,a,\nBob,b,"on leave\nCy,c,"new"\nDi,d,\n', "line 3: an unclosed quote"),
        (b"name,firm,office\nJo Li,a,Bonn\nJO LI,a,Ulm", "lines 2 and 3: JO LI may be one person or two"),
        (b"name,firm,email\nJo Li,a,jo@a.test\nJo Li,a,", "one person or two"),
        (b"name,firm,email\nAda,a,info@a.test\nBob,a,info@a.test", "share an email"),
    ],
)
def test_a_doubtful_sheet_is_refused_with_its_cause(tmp_path: Path, content: bytes, cause: str) -> None:
    (tmp_path / "a.csv").write_bytes(content)
    with pytest.raises(SheetError, match=cause):
        read_people(tmp_path / "a.csv")

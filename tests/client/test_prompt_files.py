"""Files of prompts are read as their authors meant, or refused before anything is sent."""

import itertools
from pathlib import Path

import docx
import pytest

from enbanc.cli import generate
from enbanc.cli.prompt_files import Split, read_prompts
from enbanc.errors import Explained
from tests.client.test_batch_command import read

FIRST, SECOND = PROMPTS = ["The Buyer shall", "Rent is 1,000"]
ROWS = f'id,prompt,matter\r\n1,{FIRST},Loft\r\n2,"{SECOND}",Loft\r\n'


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", f'id,"Who\nasked",prompt,draft\n1,Ada Quill,{FIRST},\n2,Bo Reed,"{SECOND}",\n'),
        ("a.csv", f"Prompts\r\n{ROWS}"),
        ("a.csv", f"Prompts,,Monday\r\n,,\r\n{ROWS}"),
        ("a.csv", f"Prompts;;Monday\nclient;prompt;draft\nAda Quill;{FIRST};\nBo Reed;{SECOND};\n"),
        ("a.csv", f"Prompts\n\nprompt\n{FIRST}\n{SECOND}\n"),
        ("a.csv", f',,\n,Prompts,\n,{FIRST},\n,"{SECOND}",\n'),
        ("a.txt", f'Leases\t\t\r\nid\tprompt\tmatter\r\n1\t{FIRST}\tLoft\r\n2\t"{SECOND}"\tLoft\r\n'),
        ("a.txt", f"Prompts\n{FIRST}\n{SECOND}\n"),
        ("a.txt", f"| Client name | Prompt |\n|:--| --- |\n| Ada Quill | {FIRST} |\n| Bo | {SECOND} |\n"),
        ("a.txt", f"~~~~\n{FIRST}\n{SECOND}\n~~~~\n"),
        ("a.txt", f"Prompts\n{FIRST}\n\n{SECOND}\n"),
        ("a.csv", f'prompt, id\n{FIRST}, 1\n"{SECOND}", 2\n'),
        ("a.csv", f"```csv\nprompt\n{FIRST}\n{SECOND}\n```\n"),
        ("a.csv", f"Here they are:\r\n\r\n~~~\r\n{ROWS}~~~\r\n\r\n"),
        ("a.csv", f'```\nprompt,id\n{FIRST},1\n"{SECOND}",2\n```,\n'),
        ("a.csv", f"prompt\r\r\n{FIRST}\r\r\n{SECOND}\r\r\n"),
        ("a.txt", f"```text\n{FIRST}\n{SECOND}\n```"),
        ("a.txt", f"\n```\n{FIRST}\n\n{SECOND}\n```\n"),
    ],
)
def test_only_the_column_of_prompts_is_sent(tmp_path: Path, name: str, content: str) -> None:
    assert [each.text for each in read(tmp_path / name, content)] == PROMPTS


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        (
            "a.csv",
            "The Buyer shall\nPayment is due, prompt, and whole\nThe Seller, if asked, shall\n",
            "no header",
        ),
        ("a.csv", "Prompts\nA-1,The Buyer shall,Loft\n", "line 2: more cells"),
        ("a.csv", "Prompts,,Monday\nA-1,The Buyer shall,Loft\n", "line 1 may be a heading"),
        ("a.csv", "Prompts,Monday\nid,text\nA-1,The Buyer shall\n", "line 1 may be a heading"),
        ("a.csv", "prompt,Monday\nclient,prompt\nAda Quill,The Buyer shall\n", "lines 1 and 2: either"),
        ("a.csv", "Prompts,Monday\nClient,Words\nAda Quill,The Buyer shall\n", "line 1 may be a heading"),
        pytest.param(
            *(
                "a.csv",
                "client,prompt\n" + "Ada,The\n" * 200 + "prompt,client\nThe,Ada\n",
                "line 202 is another header",
            ),
            id="second table",
        ),
        ("a.csv", "```\nprompt\nThe Buyer shall\n```\nAsk Ada Quill for more.\n", "line 4: a Markdown fence"),
        ("a.txt", "For Ada Quill:\n```\nThe Buyer shall\n```\n", "prompt 2 has a Markdown fence"),
        ("a.md", "```csv\nclient,prompt\n\nAda Quill,The Buyer shall\n```\n", "has a header row"),
        ("a.csv", "id,prompt,matter,notes\n1,Rent is 1,000,Loft,\n", "line 2: more cells"),
        (
            "a.csv",
            "id,prompt,matter,notes\n1,If late, the Buyer shall,Loft\n",
            "line 2: the prompt may go on",
        ),
        ("a.csv", "matter,prompt,notes\nQuill, Reed & Co,The Buyer shall\n", "line 2: the matter may go on"),
        ("a.csv", "prompt,matter\nIf late ,\u00a0the Buyer shall\n", "line 2: the prompt may go on"),
        ("a.csv", "prompt, matter\nIf late, the Buyer shall\n", "line 2: the prompt may go on"),
        ("a.csv", "prompt,matter\nThe Buyer shall,Loft\n\nAsk Ada Quill for more.\n", "line 4: fewer cells"),
        ("a.csv", "prompt\nThe Buyer\nThe Seller\n\nAsk Ada Quill for more.\n", "line 5 stands apart"),
        ("a.csv", "id,prompt,matter\n1,The Buyer\nshall pay,Quill\n", r"line 2: fewer cells .*\(2 of 3\)"),
        ("a.csv", "id,prompt,client\n1,As in clause\n12.3,Quill\n", "line 2: fewer cells"),
        ("a.csv", "id,prompt,client,,\n7,The Lessee\nrepairs,Quill,,\n", "line 2: fewer cells"),
        ("a.csv", "prompt,seat,matter\nThe Lessee,Roe\nElm Yard\nLeeds,Barn\n", "line 2: fewer cells"),
        ("a.csv", "prompt,matter\nThe Buyer shall,Loft\nAsk Ada Quill for more.\n", "line 3: fewer cells"),
        ("a.tsv", "id\tprompt\tclient\nThe Buyer shall\tQuill\n", "line 2: fewer cells"),
        ("a.csv", "matter,prompt,client\nLoft,The Buyer\nshall,Quill\n", "line 2: fewer cells"),
        ("a.txt", "| id | prompt | client |\n1 | The Buyer shall | Quill |\n", "line 2: fewer cells"),
        ("a.txt", "| id | prompt | client |\n| The Buyer shall | Quill |\n", "line 2: fewer cells"),
        ("a.csv", "id,prompt,client,\n1,The Buyer\nshall pay,Quill,\n", "line 2: fewer cells"),
        ("a.csv", "prompt,matter\nThe Buyer shall,Reed v\nQuill\n", "line 3: fewer cells"),
        ("a.csv", "prompt,matter\nThe Buyer\nshall,Loft\n", "line 2: fewer cells"),
        ("a.txt", "Ada Quill    The Buyer shall\n", "lined up with spaces"),
        ("a.txt", "Client  Prompt\nQuills  The Buyer shall\n", "lined up with spaces"),
        ("a.txt", "Prompts\n\nThe Buyer\nshall\n\nThe Seller\nshall\n", "lines or paragraphs"),
        ("a.txt", "Client name, Prompt\nAda Quill, The Buyer shall\n", "has a header row"),
        ("a.txt", "| Client | Text |\n|---|---|\n| Ada Quill | The Buyer shall |\n", "has a table"),
        ("a.md", "For Ada Quill:\n\n```\nThe Buyer shall\n```\n", "text outside a Markdown fence"),
        ("a.txt", "Ada Quill\tThe Buyer shall\n", "has tabs"),
        ("a.md", "| client | prompt |\n| - | - |\n| Ada Quill | The Buyer shall |\n", "has a table"),
        ("a.md", "Write to ada@example.org\nor to the office,\nand\n", "3 prompts, one a line, or 1"),
    ],
)
def test_no_column_or_line_is_guessed(tmp_path: Path, name: str, content: str, cause: str) -> None:
    with pytest.raises(Explained, match=cause):
        read(tmp_path / name, content)


@pytest.mark.parametrize("end", ["", ",", ",,"])
@pytest.mark.parametrize("titles", [*itertools.permutations(["id", "prompt", "client"])], ids=",".join)
def test_a_row_with_a_line_break_anywhere_is_refused(tmp_path: Path, titles: list[str], end: str) -> None:
    cells = {"id": "A-1", "prompt": "Rent 12", "client": "Ada Quill"}
    header, row = ",".join(titles) + end, ",".join(map(cells.__getitem__, titles)) + end
    assert [each.text for each in read(tmp_path / "a.csv", f"{header}\n{row}\n")] == ["Rent 12"]
    for first, second in itertools.combinations_with_replacement(range(1, len(row) - len(end)), 2):
        with pytest.raises(Explained, match=r"line [234]: (fewer cells|the prompt is empty)"):
            read(tmp_path / "a.csv", f"{header}\n{row[:first]}\n{row[first:second]}\n{row[second:]}\n")


@pytest.mark.parametrize("name", ["a.md", "a.docx"])
def test_a_document_is_split_at_its_own_lines(tmp_path: Path, name: str) -> None:
    path, lines = tmp_path / name, ["Write to ada@example.org", "The Buyer shall", "The Seller shall"]
    path.write_text("\n".join(lines))
    if name == "a.docx":
        word = docx.Document()
        word.add_paragraph("\n".join(lines))
        word.save(str(path))
    assert [each.text for each in read_prompts(path, Split.LINES, print)] == lines
    [whole] = read_prompts(path, Split.PARAGRAPHS, print)
    assert whole.text.split() == " ".join(lines).split()


def test_one_prompt_in_markdown_loses_what_its_reader_does_not_see(tmp_path: Path) -> None:
    (path := tmp_path / "a.md").write_text(
        "---\nclient: Quill\n---\nThe Buyer shall ~~not~~ pay<!-- 900 -->\n"
    )
    assert generate._read(None, path) == "The Buyer shall pay"


def test_a_quoted_prompt_may_look_like_its_row(tmp_path: Path) -> None:
    text = "Subject to clause 1, Seller shall"
    assert [each.text for each in read(tmp_path / "a.csv", f'id,prompt\n1,"{text}"\n')] == [text]


def test_a_prompt_may_hold_a_whole_fenced_block(tmp_path: Path) -> None:
    text = "```\nRent: 100\n```"
    assert [each.text for each in read(tmp_path / "a.csv", f'prompt\n"{text}"\n')] == [text]
    assert [each.text for each in read(tmp_path / "a.txt", f"{text}\n\n{text}", Split.PARAGRAPHS)] == [
        text
    ] * 2


def test_tabs_in_a_word_file_may_be_columns_but_a_numbered_list_has_none(tmp_path: Path) -> None:
    word, path = docx.Document(), tmp_path / "a.docx"
    word.add_paragraph(FIRST, "List Number")
    word.save(str(path))
    assert [each.text for each in read_prompts(path, None, print)] == [f"1. {FIRST}"]
    word.add_paragraph(f"Ada Quill\t{SECOND}")
    word.save(str(path))
    assert read_prompts(path, Split.LINES, print)[1].text == f"Ada Quill {SECOND}"
    with pytest.raises(Explained, match="has tabs"):
        read_prompts(path, None, print)

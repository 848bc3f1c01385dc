"""`enbanc batch`, and the files that it reads."""

import asyncio
import csv
import json
import signal
from pathlib import Path

import docx
import pytest

from enbanc.cli.prompt_files import NamedPrompt, Split, read_prompts
from enbanc.client import Client
from enbanc.errors import Explained
from enbanc.lab.cluster import Cluster
from tests.client.test_commands import ENBANC, run
from tests.gateway.batches.desk import Desk, line
from tests.gateway.rig import Rig

TEXTS = ["The Tenant shall pay, in advance,", '"Énergie" means']


def read(path: Path, content: str, split: Split | None = None) -> list[NamedPrompt]:
    path.write_bytes(content.encode())
    return read_prompts(path, split, print)


def rows(path: Path) -> list[dict[str, str]]:
    with path.open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.txt", '\ufeffThe Tenant shall pay, in advance, \r\n"Énergie" means\r\n\r\n'),
        ("a.md", 'The Tenant shall **pay**, in advance,\n\n"Énergie" means\n'),
        ("a.csv", 'prompt\nThe Tenant shall pay, in advance,\n"""Énergie"" means"\n'),
        (
            "a.csv",
            'Leases;;\n\nBy; Prompt ;\nAda;The Tenant shall pay, in advance,;\n;;\n;"""Énergie"" means";',
        ),
        ("A.TSV", 'id\tprompt\r1\tThe Tenant shall pay, in advance,\r2\t"""Énergie"" means"\r'),
    ],
)
def test_files_as_people_save_them_give_the_same_prompts(tmp_path: Path, name: str, content: str) -> None:
    assert read(tmp_path / name, content) == [("1", TEXTS[0], ""), ("2", TEXTS[1], "")]


def test_a_word_file_has_a_prompt_a_paragraph_and_a_folder_one_a_file(tmp_path: Path) -> None:
    word = docx.Document()
    for text in TEXTS:
        word.add_paragraph(text)
    word.save(str(tmp_path / "a.docx"))
    assert [each.text for each in read_prompts(tmp_path / "a.docx", None, print)] == TEXTS
    assert [each.text for each in read(tmp_path / "b.txt", "a\nb\n\nc", Split.PARAGRAPHS)] == ["a\nb", "c"]
    assert read_prompts(tmp_path, None, print) == [
        ("a.docx", "\n\n".join(TEXTS), ""),
        ("b.txt", "a\nb\n\nc", ""),
    ]


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.txt", "a\nb\n\nc", "3 prompts, one a line, or 2"),
        ("a.txt", " \n", "no prompts"),
        ("a.xlsx", "PK", "CSV UTF-8"),
        ("a.csv", "text\nThe Tenant", "no header row"),
        ("a.csv", 'id,prompt\n1,"The Tenant\n2,"The Landlord"\n', "line 2: a quote"),
        ("a.csv", "id,prompt\n1,The Tenant, who\n", "line 2: more cells"),
        ("a.csv", "id,prompt\n1,a\n\n1,b\n", "lines 2 and 4"),
        ("a.csv", "id,prompt\n1,\n", "line 2: the prompt is empty"),
        ("a.csv", "prompt,Mask\na,yes\n", "use --mask"),
    ],
)
def test_a_doubtful_file_is_refused_with_its_cause(
    tmp_path: Path, name: str, content: str, cause: str
) -> None:
    with pytest.raises(Explained, match=cause):
        read(tmp_path / name, content)


def test_a_sheet_gives_the_texts_that_single_sessions_would(shared_cluster: Cluster, tmp_path: Path) -> None:
    source, output = tmp_path / 'Müller; "leases".csv', tmp_path / "out.csv"
    source.write_text(f"id,prompt,matter\n=1,The Tenant,\nbad,The,{'m' * 201}\nc,The Landlord,Loft\n")
    command = "batch", source, "-o", output, "--seed", 7, "--max-tokens", 12
    result = run(shared_cluster, *command)
    assert result.returncode == 1 and b"prompt 'bad': matter" in result.stderr
    client = Client(shared_cluster.url, shared_cluster.manifest.user_key)
    first, bad, last = rows(output)
    assert (first["id"], bad["text"], client.get(last["session"]).matter) == ("'=1", "", "Loft")
    for row in first, last:
        assert row["text"] == client.generate(row["prompt"], seed=7, max_tokens=12).text.strip()
    assert client.call("GET", "/v1/files?purpose=batch", dict)["data"][0]["filename"] == source.name
    assert b"exists" in run(shared_cluster, *command).stderr


@pytest.mark.parametrize("cancel", [False, True])
async def test_an_interrupted_command_resumes_its_batch(rig: Rig, tmp_path: Path, cancel: bool) -> None:
    desk, source, output = Desk(rig), tmp_path / "in.jsonl", tmp_path / "out.jsonl"
    source.write_bytes(line("a") + line("b"))

    async def start(*flags: str) -> asyncio.subprocess.Process:
        where = "--url", rig.url, "--key", rig.user.key
        return await asyncio.create_subprocess_exec(*ENBANC, "batch", source, "-o", output, *where, *flags)

    first = await start()
    sessions = await desk.open_sessions(2)
    first.send_signal(signal.SIGKILL)
    await first.wait()
    await desk.write(sessions[cancel:])
    assert await (await start(*["--cancel"] * cancel)).wait() == cancel
    records = map(json.loads, output.read_text().splitlines())
    assert [(each["custom_id"], bool(each["error"])) for each in records] == [("a", cancel), ("b", False)]
    assert len((await desk.api.batches.list()).data) == 1
    assert not (tmp_path / "out.jsonl.batch").exists()

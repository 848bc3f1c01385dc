"""What all commands have in common."""

from pathlib import Path

import pytest
from typer.testing import CliRunner

from enbanc.cli.main import build


@pytest.mark.parametrize(
    ("command", "status"),
    [
        ("audit \udcff --url http://127.0.0.1:1 --key k", 1),
        ("bench gone.jsonl", 1),
        ("ca init --dir file/below", 1),
        ("ca issue gateway g --out out --dir gone", 2),
        ("chaos check file --dir gone", 1),
        ("coordinator --config gone.toml", 2),
        ("gateway", 2),
        ("generate The --dir gone", 1),
        ("prepare --dir out --hosts file", 1),
        ("reference --dir . --requests file", 2),
        ("rosters tokenizer . --url http://127.0.0.1:1 --key k", 1),
        ("status", 1),
        ("store backup out --store gone.db", 1),
        ("store status --store postgres://nonsense", 1),
        ("up --dir out --conditions gone.json", 1),
        ("users admin --store file", 1),
        ("users import file --url http://127.0.0.1:1 --key k", 1),
        ("worker check gone", 1),
        ("worker join file --model gone --dir out", 2),
    ],
)
def test_a_foreseen_failure_is_one_line(
    command: str, status: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    Path("file").write_text("nonsense\n" * 100)
    arguments = command.split()
    result = CliRunner().invoke(build(arguments[0]), arguments, None, {"ENBANC_URL": None}, False)
    assert (result.exit_code, result.stderr[:7], result.stderr.count("\n")) == (status, "error: ", 1)

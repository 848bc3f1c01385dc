from pathlib import Path

import pytest

from enbanc.config import ConfigError, GatewayConfig, WorkerConfig, _settle_store, load, store_file

GOOD = 'firm = "Müller"\nmodels = ["model"]\nidentity = "identity"\ncoordinators = ["[::1]:8401"]\n'


def test_a_file_as_windows_saves_it_reads_like_a_clean_one(tmp_path: Path) -> None:
    file = tmp_path / "worker.toml"
    file.write_bytes(GOOD.replace("\n", "\r\n").encode("utf-8-sig"))
    config = load(WorkerConfig, file, {"server": 3, "firm": None})
    assert (config.firm, config.server, config.models) == ("Müller", 3, [str(tmp_path / "model")])
    file.write_text(config.toml(), encoding="utf-8")
    assert load(WorkerConfig, file) == config


@pytest.mark.parametrize(
    ("content", "words"),
    [
        ((GOOD + "max_entrys = 4").encode(), ["max_entrys", "did you mean max_entries"]),
        ((GOOD + "server = 256").encode(), ["server", "0 to 255"]),
        (GOOD.replace("[::1]:8401", "https://x:1").encode(), ["coordinators", "host:port"]),
        (GOOD.replace('["model"]', '"model"').encode(), ["models", "A list"]),
        (GOOD.partition("\n")[2].encode(), ["firm is missing", "--firm"]),
        (GOOD.replace('"Müller"', "Müller").encode(), ["line 1", "not TOML"]),
        (GOOD.encode("utf-16"), ["not UTF-8"]),
    ],
)
def test_errors_name_the_file_the_key_and_the_fix(tmp_path: Path, content: bytes, words: list[str]) -> None:
    file = tmp_path / "worker.toml"
    file.write_bytes(content)
    with pytest.raises(ConfigError) as error:
        load(WorkerConfig, file)
    assert all(word in str(error.value) for word in [str(file), *words])


@pytest.mark.parametrize("scheme", ["", "sqlite://", "postgres://a:1,b:1,c:1?identity="])
def test_a_relative_store_is_relative_to_the_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, scheme: str
) -> None:
    (file := tmp_path / "gateway.toml").write_text(f'store = "{scheme}store.db"')
    (elsewhere := tmp_path / "elsewhere").mkdir()
    monkeypatch.chdir(elsewhere)
    assert load(GatewayConfig, file).store == f"{scheme}{tmp_path}/store.db"


def test_a_worker_that_turned_capabilities_off_is_told_what_to_write(tmp_path: Path) -> None:
    (file := tmp_path / "worker.toml").write_text(f'{GOOD}\nwithout = ["discovery"]', encoding="utf-8")
    with pytest.raises(ConfigError, match=r"Remove that line, .* write discover = false"):
        load(WorkerConfig, file)


def test_a_tilde_that_names_no_user_is_only_a_folder_that_is_missing(tmp_path: Path) -> None:
    (file := tmp_path / "worker.toml").write_text(GOOD.replace('"model"', '"~models/new"'), encoding="utf-8")
    assert load(WorkerConfig, file).models == [f"{tmp_path}/~models/new"]


@pytest.mark.parametrize("store", ["./site=a/s.db", "./~/s.db", "sqlite://./~/s.db"])
def test_a_nodes_store_is_the_same_file_when_its_address_is_read_again(tmp_path, monkeypatch, store):
    monkeypatch.chdir(tmp_path)
    assert store_file(_settle_store(store, Path())) == store_file(store)

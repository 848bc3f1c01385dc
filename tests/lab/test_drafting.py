from pathlib import Path

import pytest

from enbanc.lab.cluster import ClusterError
from enbanc.lab.drafting import Drafting, choose, put_back_own
from enbanc.lab.home import Home


def drafter(folder: Path, name: str) -> str:
    folder.mkdir(parents=True)
    (folder / "name").write_text(name)
    return str(folder)


def start(home: Home, chosen: str | None = None) -> str:
    put_back_own(home)
    choose(home, Drafting(drafter=chosen))
    return (home.drafter / "name").read_text()


def test_a_chosen_drafter_lasts_for_one_run_and_a_swapped_one_for_good(tmp_path: Path) -> None:
    home, other = Home(tmp_path / "cluster"), drafter(tmp_path / "other", "other")
    drafter(home.drafter, "own")
    assert [start(home, other), start(home, other), start(home)] == ["other", "other", "own"]
    assert start(home, str(home.drafter)) == "own"
    start(home, other)
    home.drafter.rename(home.root / "drafter-1")
    drafter(home.drafter, "swapped")
    assert [start(home), start(home, other), start(home)] == ["swapped", "other", "swapped"]
    assert (home.root / "drafter.own-1" / "name").read_text() == "own"


def test_a_misspelt_drafter_is_refused_and_moves_nothing(tmp_path: Path) -> None:
    home = Home(tmp_path)
    drafter(home.drafter, "own")
    with pytest.raises(ClusterError, match="neither a folder nor one of: distilled"):
        start(home, "trigrm")
    assert (home.drafter / "name").read_text() == "own"


def test_a_second_drafter_lasts_for_one_run_and_needs_a_first(tmp_path: Path) -> None:
    home, strong = Home(tmp_path / "cluster"), drafter(tmp_path / "strong", "strong")
    drafter(home.drafter, "own")
    choose(home, Drafting(second_drafter=strong))
    assert (home.second_drafter / "name").read_text() == "strong"
    assert start(home) == "own" and not home.second_drafter.exists()
    with pytest.raises(ClusterError, match="needs a first"):
        choose(home, Drafting(drafter="none", second_drafter=strong))
    with pytest.raises(ClusterError, match="neither a folder"):
        choose(home, Drafting(second_drafter=str(tmp_path / "absent")))

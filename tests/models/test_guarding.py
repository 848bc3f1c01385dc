"""What is made from a model is open to nobody whom the model keeps out."""

import os
import stat

import pytest

from enbanc.models.firms import load_model
from enbanc.models.guarding import guard_like
from enbanc.models.train import new_folder
from tests.models.tiny import save_adapter

pytestmark = pytest.mark.usefixtures("usual_umask")


def mode(path):
    return stat.S_IMODE(path.stat().st_mode)


@pytest.fixture
def base(tmp_path, usual_umask):
    """It is reached by a link, as an adapter's is."""
    (tmp_path / "vault" / "base").mkdir(parents=True)
    (tmp_path / "vault" / "base" / "weights").touch()
    (tmp_path / "link").symlink_to("vault/base")
    return tmp_path / "link"


@pytest.mark.parametrize(
    ("step", "rights", "expected"),
    [
        ("vault", 0o711, 0o755),
        ("vault", 0o700, 0o700),
        ("vault", 0o750, 0o750),
        ("vault", 0o705, 0o700),
        ("vault/base", 0o744, 0o700),
        ("vault/base/weights", 0o600, 0o700),
        ("vault/base/weights", 0o640, 0o750),
    ],
)
def test_a_new_model_is_as_guarded_as_any_step_to_its_base(tmp_path, base, step, rights, expected):
    (tmp_path / step).chmod(rights)
    with new_folder(tmp_path / "out", base) as partial:
        partial.mkdir()
    assert mode(tmp_path / "out") == expected


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
@pytest.mark.parametrize(("inner_group", "expected"), [(4321, (1234, 4321, 0o640)), (4322, (1234, 0, 0o600))])
def test_what_root_makes_goes_to_the_account_and_group_of_the_guard(tmp_path, base, inner_group, expected):
    for step, group in (tmp_path / "vault", 4321), (base, inner_group):
        os.chown(step, 1234, group)
        step.chmod(0o750)
    (made := tmp_path / "made").touch()
    os.chown(made, 0, 0)
    guard_like(made, [base / "weights"])
    assert (made.stat().st_uid, made.stat().st_gid, mode(made)) == expected


@pytest.mark.heavy
def test_residuals_are_as_guarded_as_their_base_also_if_they_were_left_open(tmp_path):
    pytest.importorskip("peft")
    save_adapter(tmp_path, init_lora_weights="pissa")
    for file in tmp_path.glob("*/*.safetensors"):
        file.chmod(0o644)
    (tmp_path / "base").chmod(0o700)
    load_model(tmp_path / "adapter")
    [kept] = (tmp_path / "adapter").glob("residuals-*")
    assert mode(kept) == 0o600
    kept.chmod(0o644)
    load_model(tmp_path / "adapter")
    assert mode(kept) == 0o600

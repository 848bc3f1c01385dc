"""A firm may edit a folder's conventions, or copy over its files, and its server goes on."""

import functools
import signal
import subprocess
import sys

import pytest

from enbanc.coordinator.firms.trust import Trust
from enbanc.models.errors import ModelError
from enbanc.models.firms import load_model
from enbanc.models.offers import offers_of
from enbanc.store import open_store
from tests.models.tiny import TEMPLATE, add_conventions, save_tiny

pytest.importorskip("torch")
pytestmark = pytest.mark.heavy
CUT_SHORT = """
import os, pathlib, resource, sys
from enbanc.models.hf.lazy import Entry

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
weights = Entry(pathlib.Path(sys.argv[1]), "lm_head.weight", None).content()
os.truncate(sys.argv[1], 0)
weights.sum()
"""
EDITS = {"ends": (0, 1, 599)}, {"template": "{# reviewed #}" + TEMPLATE}


@pytest.mark.parametrize("edit", EDITS)
async def test_a_model_keeps_its_fingerprint_and_seat_when_only_conventions_change(tmp_path, edit):
    save_tiny(folder := tmp_path / "model", eos_token_id=0 if "ends" in edit else None)
    known = set()
    async with await open_store(str(tmp_path / "store.db")) as store:
        pin = functools.partial(Trust(store, None).pin, "a", 0)
        for changes in {}, edit:
            add_conventions(folder, **changes)
            offer = offers_of(load_model(folder))[0]
            known.add(offer.model)
            assert await pin(offer.model, offer.probe, bare_probe=offer.bare_probe)
            assert not await pin(offer.model, "other scores", bare_probe="other scores")
    assert len(known) == 1


OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="STOP-56: nothing kept the old one")


@pytest.mark.parametrize(
    ("edit", "kept"), [(EDITS[0], True), (EDITS[1], True), pytest.param(EDITS[1], False, marks=OPEN)]
)
async def test_a_seat_from_before_the_upgrade_outlasts_an_edit_of_conventions(tmp_path, edit, kept):
    save_tiny(folder := tmp_path / "model", eos_token_id=0 if "ends" in edit else None)
    add_conventions(folder)
    released = offers_of(load_model(folder))[0 if "ends" in edit else 1]
    if not kept:  # It is read-only, or only 0.4 has loaded it.
        (folder / "enbanc-first-vocabulary").unlink()
    add_conventions(folder, **edit)
    offer = {each.model: each for each in offers_of(load_model(folder))}.get(released.model)
    async with await open_store(str(tmp_path / "store.db")) as store:
        pin = functools.partial((trust := Trust(store, None)).pin, "a", 0, released.model)
        await pin(released.probe)
        assert offer
        probe = await trust.as_pinned("a", offer.model, offer.probe, offer.earlier_probes)
        assert await pin(probe, bare_probe=offer.bare_probe)
    save_tiny(folder, eos_token_id=0 if "ends" in edit else None, seed=1)
    add_conventions(folder, **edit)
    assert released.model not in load_model(folder).by_fingerprint()


@pytest.mark.parametrize("whole", [False, True], ids=["begun", "ended"])
def test_a_copy_over_weights_that_are_loading_gives_no_model(tmp_path, monkeypatch, whole):
    from enbanc.models.hf import network

    for seed in 0, 1:
        save_tiny(tmp_path / str(seed), seed=seed)
    old, new = (tmp_path / name / "model.safetensors" for name in "01")
    digest_of, copied = network.digest_of, new.read_bytes() * whole
    monkeypatch.setattr(network, "digest_of", lambda each: (digest_of(each), old.write_bytes(copied))[0])
    with pytest.raises(ModelError, match="changed while they were loaded"):
        load_model(old.parent)


def test_weights_that_are_cut_short_while_they_load_do_not_kill_the_process(tmp_path):
    save_tiny(tmp_path)
    done = subprocess.run([sys.executable, "-c", CUT_SHORT, tmp_path / "model.safetensors"], check=False)
    assert done.returncode != -signal.SIGBUS

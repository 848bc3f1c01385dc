"""A lone session's next pass begins before it is asked for, and no list changes."""

import numpy as np
import pytest

from enbanc import reference
from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT
from enbanc.decoding.noise import session_key
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.models.base import Model
from enbanc.models.card import load_tokenizer
from enbanc.models.firms import load_model
from enbanc.models.hf.machine import Machine, Run
from tests.models.tiny import TEXT, save_tiny

pytest.importorskip("torch")
pytestmark = pytest.mark.heavy


def counted(monkeypatch, owner, name):
    calls, method = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: calls.append(1) or method(*arguments))
    return calls


def test_a_firm_that_writes_alone_foresees_every_token(tmp_path, monkeypatch):
    save_tiny(tmp_path)
    model, tokenizer = load_model(tmp_path), load_tokenizer(tmp_path)
    roster = Roster((Member("firm", 1, model.fingerprint),), model.vocabulary, model.context)
    settings = Settings(seed=3, max_tokens=20, temperature=1)
    written = reference.generate([model], roster, tokenizer, TEXT.tolist(), settings).tokens
    unforeseen, asks = counted(monkeypatch, Machine, "run"), np.zeros(1, ASK)
    asks["k"], asks["top_p"], asks["heat"], asks["key"] = 32, UNIT, UNIT, session_key(3)
    for count in range(len(written)):
        asks["trunk_size"] = len(TEXT) + count
        model.score(Batch(np.array([*TEXT, *written], np.int32), asks))
    assert (len(unforeseen), len(written)) == (2, 20)


@pytest.mark.parametrize("threads", ["1", "3"])
def test_whatever_comes_next_the_lists_are_the_same(tmp_path, monkeypatch, threads):
    save_tiny(tmp_path)
    monkeypatch.setenv("ENBANC_THREADS", threads)
    model, plain, random = load_model(tmp_path), load_model(tmp_path), np.random.default_rng(0)
    abandoned, banned = counted(monkeypatch, Run, "abandon"), np.array(model.vocabulary.banned, np.int32)
    text, asks = TEXT[:20].tolist(), np.zeros(1, ASK)
    asks["k"], asks["top_p"] = 600, UNIT
    for event in random.integers(16, size=400):
        asks["trunk_size"], asks["handle"] = len(text), event == 0
        batch = Batch(np.array(text, np.int32), asks)
        right = Model.select(plain, batch, banned)
        entries = model.select(batch, banned).entries
        assert entries.tolist() == right.entries[: right.ends[1]].tolist()
        text.append(int(entries[np.argmax(entries & 0xFFFF)] >> 16))
        if event == 1:
            text[-1] = int(random.integers(2, 600))
        elif event == 2:
            del text[-3:]
        elif event == 3:
            model.forget(0)
        elif event == 4:
            model.restore(1, np.array(text, np.int32), [model.save(0, np.array(text, np.int32), 0)])
    assert len(abandoned) > 20

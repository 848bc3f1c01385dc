"""The published texts that a roster's servers are told to keep read."""

import copy
import datetime
from functools import partial
from pathlib import Path

import numpy as np

from enbanc.domain.layouts import LAYOUTS, lay_out
from enbanc.models.card import load_tokenizer
from enbanc.store import open_store
from enbanc.tagging.catalogue import Catalogue
from tests.models.tiny import TEMPLATE, add_conventions, save_tokenizer

FORM = "The Tenant shall keep the Premises in good repair.\n\nThe Landlord shall insure them."


async def test_each_layout_is_common_up_to_the_lawyers_words_until_it_is_withdrawn(tmp_path: Path) -> None:
    plain = load_tokenizer(save_tokenizer(tmp_path / "plain"))
    add_conventions(folder := save_tokenizer(tmp_path / "chat"))
    chat = load_tokenizer(folder)
    async with await open_store(tmp_path / "store.db") as store:
        name = (await store.precedents.publish("Lease", FORM)).id
        await (catalogue := Catalogue(plain, 4096)).update(store.precedents, [name])
        assert list(catalogue.texts) == [name]
        await (catalogue := Catalogue(chat, 4096)).update(store.precedents, [name])
        prompts = [
            np.array(chat.encode_messages(lay_out(each, FORM, "Shorten it")), np.int32) for each in LAYOUTS
        ]
        for prompt in prompts:
            assert chat.decode(prompt[catalogue.common.longest(prompt)[0] :]).startswith("Shorten it")
        await catalogue.update(store.precedents, [])
        assert not catalogue.texts
        assert not any("Tenant" in chat.decode(each[: catalogue.common.longest(each)[0]]) for each in prompts)


async def test_the_layouts_are_published_again_when_the_templates_date_changes(tmp_path: Path) -> None:
    add_conventions(folder := save_tokenizer(tmp_path / "chat"), "{{ strftime_now('%d %B') }}" + TEMPLATE)
    chat = load_tokenizer(folder)
    catalogue = Catalogue(tokenizer := copy.copy(chat), 4096)
    async with await open_store(tmp_path / "store.db") as store:
        name = (await store.precedents.publish("Lease", FORM)).id
        for day in 1, 2:
            tokenizer.encode_messages = partial(chat.encode_messages, date=datetime.date(2027, 3, day))
            await catalogue.update(store.precedents, [name])
            starts = [chat.decode(tokens)[:8] for tokens in catalogue.texts.values()]
            assert starts == [FORM[:8], f"0{day} March", f"0{day} March"]

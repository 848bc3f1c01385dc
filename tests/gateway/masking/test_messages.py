"""Detection in a conversation, with the real model."""

import pytest

from enbanc.domain.layouts import lay_out
from enbanc.domain.masks import Terms
from enbanc.domain.request import SessionRequest
from enbanc.domain.turn import Turn
from enbanc.gateway.masking.masker import Masker
from enbanc.gateway.masking.previews import Progress
from enbanc.masking.match.hiding import Source, hide
from tests.gateway.rig import Rig
from tests.store.samples import request

pytestmark = pytest.mark.heavy


async def masked(rig: Rig, messages: list[Turn]) -> list[str]:
    masker = Masker(rig.store)
    try:
        found, _ = await masker.detect(request(messages=tuple(messages)), SessionRequest(), Progress())
        texts = [message.content for message in messages]
        return hide(texts, found, Terms(), Source(), await masker.detector.ordinary()).texts
    finally:
        masker.detector.close()


async def test_an_address_that_ends_a_message_is_hidden_whatever_begins_the_next(rig: Rig) -> None:
    clause = "Notices must be sent to 350 Fifth Avenue, New York, NY 10118"
    texts = await masked(rig, lay_out("revise", clause, "Suite 400 should be added"))
    assert texts[1] == "Notices must be sent to [Address 1]"


@pytest.mark.parametrize("layout", ["revise", "instruct"])
async def test_neither_her_instruction_nor_the_layouts_words_become_a_name(rig: Rig, layout: str) -> None:
    messages = lay_out(layout, "Signed by Jane Roe", "Make the obligations mutual")
    assert await masked(rig, messages) == [
        each.content.replace("Jane Roe", "[Person 1]") for each in messages
    ]

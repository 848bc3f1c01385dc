"""What a firm can learn of the consortium's tokenizer, and a server whose models change."""

from pathlib import Path

from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.domain.outline import Outline
from enbanc.models.card import load_tokenizer
from enbanc.models.check import compare
from enbanc.wire.identity.credentials import Role
from enbanc.wire.link import Notice, Offers, Release, Serve
from enbanc.worker.joining.consortium import survey
from tests.coordinator.court import HELLO, OFFER, TOKENIZER, Court
from tests.models.tiny import TEMPLATE, add_conventions, byte_level_tokenizer, save_tokenizer


async def test_a_server_sits_for_what_it_offers_now(court: Court) -> None:
    newer = court.convene("model-b")
    server = await court.join(HELLO)

    async def told() -> object:
        while isinstance(message := await server.got.get(), Notice):
            pass
        return message

    assert await told() == Serve(1, "model-a")
    other = replace(OFFER, model="model-b", probe="b")
    server.send(Offers([OFFER, other]))
    assert await told() == Serve(2, "model-b")
    server.send(Offers([other]))
    assert await told() == Release(1)
    assert (len(court.panel.seats), len(newer.seats)) == (0, 1)


async def test_only_a_firm_is_told_the_current_tokenizer(court: Court) -> None:
    firm = court.issue(Role.FIRM, "a")
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address])
    assert (await survey(config, firm))[1:] == (True, None)
    court.links.current = court.panel.id
    assert (await survey(config, firm)).tokenizer == Outline.of(TOKENIZER)
    assert not court.links.servers
    assert (await survey(config, court.issue(Role.GATEWAY, "gateway")))[1:] == (False, None)


def test_a_comparison_says_what_differs(tmp_path: Path) -> None:
    add_conventions(save_tokenizer(tmp_path / "theirs"))
    consortium = Outline.of(load_tokenizer(tmp_path / "theirs"))

    def findings(folder: Path) -> tuple[bool, str]:
        found = list(compare(folder, consortium))
        return all(each.passed for each in found), " ".join(each.detail for each in found).strip()

    assert findings(tmp_path / "theirs") == (True, "")
    own = save_tokenizer(tmp_path / "own")
    assert findings(own) == (
        True,
        "texts will end at the tokens [0, 1], not [0] only the consortium has a chat template",
    )
    add_conventions(own, TEMPLATE.replace("assistant", "drafter"))
    passed, words = findings(own)
    assert passed and "template has 'assistant" in words and "for 'drafter" in words
    save_tokenizer(
        own, byte_level_tokenizer().replace('"add_prefix_space":false', '"add_prefix_space":true', 1)
    )
    passed, words = findings(own)
    assert not passed and "in its pre_tokenizer;" in words
    save_tokenizer(own, byte_level_tokenizer(500))
    assert findings(own) == (False, "it has 500 tokens, and the consortium's has 600")

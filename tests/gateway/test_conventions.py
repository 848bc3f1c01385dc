"""Which BOS, EOS and chat template a roster gets, and sessions from messages."""

from pathlib import Path

from enbanc.domain.roster import Member, Roster
from enbanc.models.card import format_1_tokenizer, load_tokenizer
from tests.gateway.rig import Rig
from tests.gateway.test_admin import enbanc
from tests.models.tiny import add_conventions, save_tokenizer

MESSAGES = [{"role": "user", "content": "Draft a clause."}]


async def test_an_old_roster_keeps_its_conventions_until_the_operator_adopts_others(
    rig: Rig, tmp_path: Path
) -> None:
    base, instruct = save_tokenizer(tmp_path / "base"), save_tokenizer(tmp_path / "instruct")
    add_conventions(instruct)
    old = format_1_tokenizer(base)
    await rig.store.rosters.add_tokenizer(old.fingerprint, old.to_bytes())
    await rig.store.rosters.add(Roster((Member("absent", 1, "m"),), old.vocabulary, 999))
    rig.puppet.offer({"firm-05": ["tuned"]}, vocabulary=load_tokenizer(instruct).vocabulary)
    await enbanc(rig, "rosters", "add", "firm-05")
    assert (await rig.store.rosters.current()).vocabulary == old.vocabulary
    assert not (await rig.user.get("/v1/me"))["roster"]["chat"]
    (tmp_path / "other").write_bytes(rig.puppet.tokenizer.to_bytes())
    assert "another way" in await enbanc(
        rig, "rosters", "tokenizer", str(tmp_path / "other"), "--adopt", status=1
    )
    await enbanc(rig, "rosters", "tokenizer", str(instruct), "--adopt")
    await enbanc(rig, "rosters", "remove", "firm-05")
    assert (await rig.store.rosters.current()).vocabulary == load_tokenizer(instruct).vocabulary
    assert (await rig.user.get("/v1/me"))["roster"]["chat"]


async def test_messages_need_a_template_and_replace_the_prompt(rig: Rig) -> None:
    for body, words in [
        ({"messages": MESSAGES}, "no chat template"),
        ({"messages": MESSAGES, "prompt": "The"}, "cannot be sent with"),
        ({"messages": [{"role": "judge", "content": "a"}]}, "judge"),
    ]:
        error = (await rig.user.call("POST", "/v1/sessions", 400, json=body))["error"]
        assert error["param"] == "messages"
        assert words in error["message"]

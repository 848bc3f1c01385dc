"""An audit of each thing that is shown of a session, after it was changed in the store."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from enbanc.coordinator.audit.audits import Audits
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.firms.trust import Trust
from enbanc.domain.masks import Mask, Masking, Terms
from enbanc.domain.request import SessionRequest, resolve
from enbanc.domain.session import NewSession
from enbanc.domain.settings import Reconstruction
from enbanc.domain.text import TextStream
from enbanc.domain.turn import Turn
from enbanc.lab.study.panel import standin_panel
from enbanc.models.card import load_tokenizer
from enbanc.models.standins import standin_tokenizer
from enbanc.store import Append, open_store
from enbanc.store.tables import segments
from tests.engine.rig import Rig
from tests.engine.test_exact import Hostile
from tests.models.tiny import add_conventions, save_tokenizer

COUNT = 6
PLAIN = {"reconstruction": Reconstruction.RENORMALIZE, "k": 1024}


class Archive:
    """A store, and two firms at the default cap that wrote what is in it."""

    def __init__(self, store, models, tokenizer):
        self.store, self.tokenizer = store, tokenizer
        self.rig = rig = Rig((1, 2), models=models, max_entries=128, pieces=tokenizer.pieces)
        self.panel = Panel(rig.roster, tokenizer, rig.engine, 0)
        self.panel.roll_call = lambda now: ([], [])

    async def write(self, prompt="The Licensee shall ", *, registered=True, **fields):
        rig, store, tokenizer = self.rig, self.store, self.tokenizer
        await store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
        await store.rosters.add(rig.roster)
        for member in rig.roster.members * registered:
            await Trust(store, None).pin(member.firm, 0, member.model, "probe")
        request = SessionRequest(prompt=prompt, seed=1, max_tokens=COUNT, ignore_eos=True, **fields)
        tokens, settings = resolve(request, rig.roster, tokenizer.encode, chat=tokenizer)
        self.new = NewSession(
            user="ada",
            roster=rig.roster.id,
            prompt=tokens,
            settings=settings,
            prompt_text=request.open_text or tokenizer.decode(tokens),
            messages=request.messages,
            servers_registered=registered,
        )
        self.session, _ = await store.sessions.create(self.new, owner="east")
        rig.engine.open("s", tokens, 0, settings, 0)
        rig.run()
        self.tokens, dropped = rig.written["s"], sum(sum(run.dropped) for run in rig.decided)
        await store.ledger.append(
            [Append(self.session.id, 0, 0, self.tokens, bytes(2 * COUNT), dropped, "length")]
        )

    async def sql(self, statement, *values):
        await self.store.database.write(statement, *values)

    async def request(self, **changes):
        await self.sql(
            "UPDATE sessions SET request = $1", msgspec.msgpack.encode(replace(self.new, **changes))
        )

    async def settings(self, **changes):
        await self.request(settings=replace(self.new.settings, **changes))

    async def output(self, tokens, servers):
        await self.sql("UPDATE pages SET data = $1", segments.pack(tokens, bytes(servers) * len(tokens)))

    async def audit(self):
        rig = self.rig
        audits = Audits(self.store, SimpleNamespace(panels={rig.roster.id: self.panel}), lambda: None)
        finding = asyncio.create_task(audits.run(self.session.id))
        while not finding.done():
            await asyncio.sleep(0.001)
            rig.decided.clear()
            rig.step()
            for link in range(2):
                rig.score(link)
                rig.deliver(link)
            for run in rig.decided:
                audits.decided(run)
        return finding.result()


@pytest.fixture
async def store(tmp_path):
    async with await open_store(str(tmp_path / "store.db")) as store:
        yield store


@pytest.fixture
def archive(store):
    return Archive(store, standin_panel(2).models, standin_tokenizer())


@pytest.mark.parametrize("fields", [{}, PLAIN, {"prompt": [415, 28705, 229]}, {"prompt": "A\u2581B"}])
async def test_an_honest_record_is_verified_at_the_default_cap(archive, fields):
    await archive.write(**fields)
    finding = await archive.audit()
    assert (finding.verdict, finding.checked) == ("verified", COUNT)
    assert any("which of a firm's servers" in matter for matter in finding.unknown)
    assert any("had cached" in matter for matter in finding.unknown)
    assert any("drops or changes" in matter for matter in finding.unknown) == (
        fields == {"prompt": "A\u2581B"}
    )


FORGERIES = {
    "prompt's text": lambda a: a.request(prompt_text="The Licensee shall not "),
    "the prompt's text": lambda a: a.request(prompt_text="The Licensee shall"),
    "outside the vocabulary": lambda a: a.request(prompt=[1, 32000]),
    "clause_start": lambda a: a.request(clause_start=99),
    "messages": lambda a: a.request(messages=(Turn("user", "Draft a clause."),)),
    "earlier session": lambda a: a.request(parent="never"),
    "temperature": lambda a: a.settings(temperature=50.0),
    "rule 1 can have a penalty": lambda a: a.settings(presence_penalty=1.0, rule=1),
    "context": lambda a: a.settings(max_tokens=1 << 40),
    "token 0 is not": lambda a: a.settings(seed=2, temperature=2.0),
    "token 3 is not": lambda a: a.output([*a.tokens[:3], 7, *a.tokens[4:]], [0, 0]),
    "firm-1/9, which never": lambda a: a.output(a.tokens, [0, 9]),
    "one server for each firm": lambda a: a.output(a.tokens, [0]),
    "provenance covers 7": lambda a: a.output([*a.tokens, 7], [0, 0]),
    "fewer tokens": lambda a: a.output(a.tokens[:-1], [0, 0]),
    "cannot be decoded": lambda a: a.sql("UPDATE pages SET data = $1", b"\xff" * 9),
    "dropped mass": lambda a: a.sql("UPDATE sessions SET dropped = dropped / 2"),
    "cached_tokens": lambda a: a.sql("UPDATE sessions SET cached = 999"),
    "does not end as": lambda a: a.sql("UPDATE sessions SET finish_reason = 'stop'"),
    "its error": lambda a: a.sql("UPDATE sessions SET failure = 'firm-1 broke'"),
    "was retired": lambda a: a.sql("UPDATE sessions SET finish_reason = 'roster_retired'"),
    "stored roster": lambda a: a.sql("UPDATE rosters SET content = replace(content, '2', '3')"),
    "its tokenizer": lambda a: a.sql(
        "UPDATE tokenizers SET content = $1", a.tokenizer.to_bytes().replace(b"shall", b"sha1l")
    ),
}


@pytest.mark.parametrize("words", FORGERIES)
async def test_a_forgery_is_found_and_no_text_is_shown(archive, words):
    await archive.write(**PLAIN)
    await FORGERIES[words](archive)
    finding = await archive.audit()
    assert (finding.verdict, words in finding.detail) == ("altered", True), finding.detail
    assert "Licensee" not in finding.detail


async def test_a_session_from_before_the_register_and_before_tidying_is_verified(archive):
    await archive.write(archive.tokenizer.encode("The Li\xadcensee  shall "), registered=False)
    await archive.request(prompt_text="The Li\xadcensee  shall ")
    finding = await archive.audit()
    assert finding.verdict == "verified"
    assert sum("older than the register" in matter for matter in finding.unknown) == 2


async def test_messages_are_checked_against_the_prompts_tokens(store, tmp_path):
    add_conventions(save_tokenizer(tmp_path / "chat"))
    tokenizer, models = load_tokenizer(tmp_path / "chat"), [Hostile(firm, "steep") for firm in range(2)]
    for model in models:
        model.vocabulary = tokenizer.vocabulary
    archive = Archive(store, models, tokenizer)
    await archive.write("", messages=(Turn("user", "Allow it."),))
    assert (await archive.audit()).verdict == "verified"
    await archive.request(messages=(Turn("user", "Forbid it."),))
    assert "messages do not give" in (await archive.audit()).detail


@pytest.mark.parametrize(
    ("shown", "sent", "verdict"),
    [
        ("Acme shall", "[Party 1] shall", "verified"),
        ("Acme shall not", "[Party 1] shall", "altered"),
        ("Acme shall not", "[Party 1] shall not", "altered"),
    ],
)
async def test_a_masked_prompt_must_fit_both_its_tokens_and_its_real_words(archive, shown, sent, verdict):
    await archive.write("[Party 1] shall")
    await archive.request(prompt_text=shown, masking=Masking(sent, (), (Mask("[Party 1]", "Acme"),), Terms()))
    assert (await archive.audit()).verdict == verdict


async def test_a_space_before_a_comma_stays_in_a_session_of_an_earlier_rule(archive):
    """It keeps its tokens and its text. Under rule 3, those tokens are a forgery."""
    await archive.write(archive.tokenizer.encode(words := "This Licence is granted. However"))
    old = replace(archive.new.settings, space_in_prompt=True)
    await archive.request(prompt_text=f"{words} ", settings=old)
    assert TextStream(archive.tokenizer, archive.new.prompt, old).feed(archive.tokens).text.startswith(",")
    assert (await archive.audit()).verdict == "verified"
    await archive.request(prompt_text=f"{words} ", settings=replace(old, rule=3))
    assert (await archive.audit()).verdict != "verified"

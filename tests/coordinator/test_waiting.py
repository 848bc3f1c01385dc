"""Who waits at a coordinator, and what it says of them."""

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.placement.states import State
from enbanc.coordinator.sessions import OwnedSessions
from enbanc.domain.session import Session, Transcript
from enbanc.domain.settings import Settings
from tests.coordinator.test_sessions import PROMPT, ROSTER, TOKENIZER, WORDS


def test_her_draft_starts_while_her_bulk_work_is_held_back() -> None:
    sessions, panel = OwnedSessions(), Panel(ROSTER, TOKENIZER, Engine(ROSTER, None), 0)
    common = {"user": "ada", "roster": panel.id, "settings": Settings(seed=1), "created_at": 0}
    bulk = [Session(id=str(n), prompt=PROMPT + WORDS * 500, bulk=True, **common) for n in range(40)]
    for session in *bulk, Session(id="draft", prompt=PROMPT, **common):
        sessions.adopt(Transcript(session, 0, []), panel, 0)
    panel.engine.step(0)
    assert "39" in panel.engine.held_back
    assert "draft" in panel.engine.states[State.RUNNING]


def test_a_session_that_awaits_room_in_mid_text_is_reported_as_waiting() -> None:
    sessions, panel = OwnedSessions(), Panel(ROSTER, TOKENIZER, Engine(ROSTER, None), 0)
    panel.engine.attach(0, 0, 0, max_entries=1000, audits=True)
    panel.engine.limit(0, 100)
    common = {"user": "ada", "roster": panel.id, "settings": Settings(seed=1), "created_at": 0, "count": 2}
    for name in "ab":
        sessions.adopt(Transcript(Session(id=name, prompt=PROMPT, **common), 0, WORDS[:2]), panel, 0)
    panel.engine.step(0)
    assert {name: each.lacks_room for name, each in sessions.queue().items()} == {"b": True}

"""Which sessions the firms are told may share."""

import numpy as np

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.prefix_cache.sharing import Sharing
from enbanc.domain.roster import Member, Roster
from enbanc.domain.session import Session
from enbanc.domain.settings import Settings
from enbanc.forest.prefixes import Prefixes
from enbanc.tagging.tags import LONG_RUN
from enbanc.wire.reuse import IDLE_S, Reused, handle_of
from tests.coordinator.court import TOKENIZER

ROSTER = Roster((Member("a", 1, "model-a"), Member("b", 1, "model-b")), TOKENIZER.vocabulary, 4096)
PUBLISHED, OWN = list(range(1000, 1500)), list(range(2000, 2300))


def opened(prompt, output=None, user="ada", at=0.0, secret=b"key", epoch=0):
    """A session at a coordinator of its own."""
    sharing, common = Sharing(), Prefixes()
    common.add(np.array(PUBLISHED, np.int32), "lease")
    sharing.secret = secret
    session = Session(
        id="s",
        user=user,
        roster=ROSTER.id,
        prompt=prompt,
        settings=Settings(seed=1),
        created_at=at,
        epoch=epoch,
    )
    sharing.engine = engine = Engine(ROSTER, None)
    engine.open("s", prompt, 0, session.settings, 0)
    sharing.opened(session, Panel(ROSTER, TOKENIZER, engine, 0), [] if output is None else output)
    assert not tags(sharing)
    sharing.set_common({ROSTER.id: common})
    return sharing


def tags(sharing):
    tagged = sharing.engine.states.entries["s"].tagged
    return set(tagged.tags if tagged else ())


def test_only_one_users_long_run_of_her_own_links_two_sessions():
    for start in [], PUBLISHED, PUBLISHED[:200]:
        hers = tags(opened(start + OWN))
        assert hers & tags(opened(start + OWN[:LONG_RUN] + [7] * 50))
        assert not hers & tags(opened(start + OWN[: LONG_RUN - 1] + [7] * 50))
        assert not hers & tags(opened(start + OWN, user="bob"))
        assert not hers & tags(opened(start + OWN, secret=b"other"))


def test_a_tag_outlasts_a_change_of_period_but_is_no_lasting_pseudonym():
    hers = tags(opened(OWN, at=IDLE_S - 1))
    assert hers & tags(opened(OWN, at=2 * IDLE_S - 1))
    assert not hers & tags(opened(OWN, at=2 * IDLE_S))


def test_a_short_prompt_is_tagged_once_its_output_is_long():
    output = []
    sharing = opened(OWN[:10], output)
    assert not tags(sharing)
    output += OWN[10:200]
    sharing.grew("s")
    assert tags(sharing) == tags(opened(OWN)) != set()


def test_a_session_that_went_back_to_the_queue_does_not_count_its_own_reading_as_cached():
    for epoch, cached in (1, 200), (2, 0):
        sharing = opened(OWN, epoch=epoch)
        for firm in "ab":
            sharing.hear(firm, Reused({handle_of("s"): 200}))
        assert sharing.cached_tokens("s") == cached


def test_nor_does_one_that_began_again_because_a_server_failed_its_probe():
    sharing = opened(OWN)
    for firm in range(2):
        sharing.engine.attach(firm, firm, 0, max_entries=128, audits=True)
    for now, reused in (0, 40), (1, len(OWN) - 1):
        sharing.engine.step(now)
        for firm in "ab":
            sharing.hear(firm, Reused({handle_of("s"): reused}))
        assert sharing.cached_tokens("s") == 40
        sharing.engine.distrust()


def test_cached_tokens_are_those_that_no_firm_had_to_read():
    sharing = opened(OWN)
    counts = []
    for firm, tokens in ("a", 10**6), ("b", 200), ("b", 150), ("b", 10**6):
        sharing.hear(firm, Reused({handle_of("s"): tokens, 5: 9}))
        counts.append(sharing.cached_tokens("s"))
    assert counts == [0, 200, 200, 300]

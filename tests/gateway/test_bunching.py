import time

from enbanc.gateway.reading.bunching import Bunching
from enbanc.wire.feed import SavedTokens


def test_only_a_loop_that_stays_behind_holds_commits_and_none_is_lost_or_reordered() -> None:
    got: list[SavedTokens] = []
    bunching, sent = Bunching(got.extend), [SavedTokens("s", at, [at], at == 5) for at in range(6)]
    bunching.tick(0, late=True)
    bunching.on_commits(sent[:2])
    assert got == sent[:2]
    for _ in range(30):
        bunching.tick(0, late=True)
    bunching.on_commits([*sent[2:4], first := SavedTokens("new", 0, [7], False)])
    assert got.pop() == first
    assert got == sent[:2]
    bunching.tick(time.monotonic() + 0.5, late=True)
    assert got == sent[:4]
    bunching.on_commits(sent[4:])
    assert got == sent

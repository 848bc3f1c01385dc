from enbanc.coordinator.prefix_cache.followers import with_followers
from enbanc.domain.events import Reading
from enbanc.domain.session import Session
from enbanc.domain.settings import Settings


def test_only_her_own_draft_on_the_same_contract_is_told_of_a_reading() -> None:
    contract = list(range(9000))
    sessions = [
        Session(id=name, user=user, prompt=prompt, roster="r", settings=Settings(seed=0), created_at=0)
        for name, user, prompt in (
            ("ahead", "ann", contract),
            ("clause", "ann", [*contract, 1, 2]),
            ("another contract", "ann", contract[::-1]),
            ("its first page", "ann", contract[:500]),
            ("another user", "bob", contract),
        )
    ]
    told = with_followers({"ahead": Reading(4000, 9000, 12)}, sessions)
    assert told == {"ahead": Reading(4000, 9000, 12), "clause": Reading(4000, 9002, 12)}

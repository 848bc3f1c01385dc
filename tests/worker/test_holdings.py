import weakref

from enbanc.errors import ConfigError
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins
from enbanc.worker.holdings import Holdings


async def test_models_follow_the_list_but_one_in_use_is_never_dropped(tmp_path):
    old, new = map(str, build_standins(3).firms[:2])
    holdings = Holdings({old: load_model(build_standins(3).firms[0])}, 1)
    [(first, model)] = [(name, weakref.ref(model)) for name, model in holdings.models.items()]

    async def held(folders, in_use, now):
        await holdings.follow(lambda: folders, in_use, now)
        return [offer.model for offer in holdings.offers]

    def unreadable():
        raise ConfigError("half saved")

    assert await held([str(tmp_path), old], set(), 0) == [first]
    await holdings.follow(unreadable, set(), 50)
    [_, second] = await held([str(tmp_path), new], {first}, 51)
    assert await held([new], {first}, 1000) == [first, second]
    assert await held([new], set(), 1001) == [first, second]
    assert await held([new], set(), 1010) == [second]
    assert model() is None

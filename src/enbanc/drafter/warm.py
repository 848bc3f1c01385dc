"""Loads the kernels of a drafter's process before the first session needs them."""

import numpy as np

from enbanc.constraints import guide
from enbanc.drafter.core import Lookahead
from enbanc.drafter.messages import GUESS, SESSION, Brief, Cost, Hello
from enbanc.drafter.remote import Remote
from enbanc.memory import keep_freed_memory
from enbanc.models.flat import FlatModel


def warm() -> None:
    keep_freed_memory()
    guide.warm()
    model, cost, session = FlatModel(), Cost(1, 1), np.ones(1, SESSION)
    drafter, session["room"], session["horizon"] = Lookahead(model, cost), 4, 3
    remote = Remote(Hello(model.fingerprint, model.vocabulary, model.context, cost), drafter.follow)
    remote.tell(Brief(sessions=session.tobytes(), tokens=bytes(4), weaker=bytes(GUESS.itemsize)))
    if work := drafter.next_pass():
        remote.receive(drafter.finish(work, drafter.run(work), 1))
    remote.lists(np.ones(1, np.int64))

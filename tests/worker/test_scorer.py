"""One server with work from several coordinators."""

import numpy as np

from enbanc.domain.settings import Settings
from enbanc.worker.budget import Budget
from enbanc.worker.scorer import Scorer
from tests.engine.rig import Rig


def test_a_coordinator_whose_drafts_wait_behind_a_backlog_still_hears_from_the_server(monkeypatch):
    """Otherwise it would report the firm as lacking, and the others would take its sessions."""
    scorer, rigs = Scorer(max_entries=1000, audits=True), [Rig((1,)), Rig((1,))]
    for feed, rig in enumerate(rigs):
        rig.engine.open("clause", [1, 7, 9], 0, Settings(seed=feed, max_tokens=9), 0)
        rig.step()
        scorer.attach(feed, rig.models[0])
        scorer.receive(feed, rig.down[0].popleft())
    with monkeypatch.context() as backlog:
        backlog.setattr(Budget, "fit", lambda _, nodes, unread, *rest: (unread, np.zeros(len(nodes), bool)))
        for _ in range(3):
            answers = scorer.next_pass().run()
            assert [answer.feed for answer in answers] == [0, 1]
            for answer in answers:
                rigs[answer.feed].engine.receive(0, answer.payload, 1.0)
    for answer in scorer.next_pass().run():
        rigs[answer.feed].engine.receive(0, answer.payload, 1.0)
    for seed, rig in enumerate(rigs):
        rig.step()
        assert rig.written["clause"] == rig.expected([1, 7, 9], Settings(seed=seed, max_tokens=9))[:1]

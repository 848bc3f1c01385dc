"""An engine whose drafter works by itself, with queues in place of the socket."""

from collections import deque

from enbanc.drafter.core import Lookahead
from enbanc.drafter.messages import Cost, Hello
from enbanc.drafter.remote import Remote
from tests.engine.rig import MadeUp, Rig

COST = Cost(pass_s=6e-3, token_s=3e-6)


class Watched(MadeUp):
    """Notes every prefix that it is asked about, pass by pass."""

    def __init__(self, spread=0.02):
        super().__init__(9, spread)
        self.passes, self.forgotten = [], []

    def score(self, batch):
        asks = enumerate(batch.asks["handle"].tolist())
        self.passes.append([(handle, *batch.prefix(at).tolist()) for at, handle in asks])
        return super().score(batch)

    def forget(self, handle):
        self.forgotten.append(handle)


class Process:
    def __init__(self, model, cost=COST):
        self.briefs, self.cost = deque(), cost
        self.drafter = Lookahead(model, cost)
        self.remote = Remote(Hello("ahead", model.vocabulary, model.context, cost), self.briefs.append)

    def draft(self):
        """Run one pass, and return it; or None if the drafter sleeps."""
        while self.briefs:
            self.drafter.follow(self.briefs.popleft())
        if work := self.drafter.next_pass():
            lasted_s = self.cost.pass_s + work.tokens * self.cost.token_s
            self.remote.receive(self.drafter.finish(work, self.drafter.run(work), lasted_s))
        elif receipt := self.drafter.receipt():
            self.remote.receive(receipt)
        return work


class Ahead(Rig, Process):
    """The drafter runs `passes` passes for each step of the engine."""

    def __init__(self, model, passes=3, cost=COST, **options):
        Process.__init__(self, model, cost)
        self.passes = passes
        firms = [MadeUp(firm, 0.02) for firm in range(2)]
        super().__init__([1, 1], models=firms, drafter=self.remote, answer_s=0.01, **options)

    def step(self):
        super().step()
        for _ in range(self.passes):
            self.draft()

    def rounds(self, most=1000):
        """Run until every session is over, with firms that answer each step. Returns the steps."""
        for count in range(most):
            self.step()
            if not self.engine.sessions:
                return count
            for link in range(2):
                self.score(link)
                self.deliver(link)
        return most

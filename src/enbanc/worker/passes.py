"""One pass of the model: its tokens are fixed, and it shares nothing that later edits change."""

from dataclasses import dataclass, field
from typing import NamedTuple

from enbanc.decoding.arrays import I32, I64
from enbanc.forest.scores import Columns, Head, encode
from enbanc.models.base import Model
from enbanc.worker import containment
from enbanc.worker.cache import Chore, run_chores
from enbanc.worker.disclosure import Disclosure, Questions
from enbanc.worker.effort import Effort


class Answer(NamedTuple):
    feed: int
    payload: bytes
    lists: int
    entries: int


class Share(NamedTuple):
    """One coordinator's part of a pass."""

    feed: int
    model: Model
    head: Head
    nodes: I64
    digests: I64
    levels: I64
    questions: Questions


@dataclass(slots=True)
class Pass:
    disclosure: Disclosure
    chores: list[Chore] = field(default_factory=list)
    reads: list[tuple[Model, int, I32]] = field(default_factory=list)
    shares: list[Share] = field(default_factory=list)
    afterwards: list[Chore] = field(default_factory=list)
    read: int = 0
    context: float = 0
    pairs: float = 0
    restored: float = 0
    writes: bool = True
    """Otherwise it only reads long texts."""

    @property
    def scored(self) -> int:
        """A follow-up, or a list that the firm rebuilds, may score its position twice."""
        return sum(len(share.nodes) + len(share.questions.specials) for share in self.shares)

    @property
    def tokens(self) -> int:
        return self.read + self.scored

    @property
    def effort(self) -> Effort:
        return Effort(self.tokens, self.context, self.pairs, self.restored)

    def add(self, effort: Effort) -> None:
        """Its tokens are counted apart."""
        self.context += effort.context
        self.pairs += effort.pairs
        self.restored += effort.restored

    def run(self) -> list[Answer]:
        run_chores(self.chores)
        for model, handle, prefix in self.reads:
            containment.read(model, handle, prefix)
        answers = []
        for feed, model, head, nodes, digests, levels, questions in self.shares:
            lists, remarks = self.disclosure.answer(model, questions)
            payload = encode(head, Columns(nodes, digests, levels, lists, remarks))
            answers.append(Answer(feed, payload, len(nodes), int(lists.ends[-1])))
        run_chores(self.afterwards)
        return answers

"""One pass of the model: its tokens are fixed, and it shares nothing that later edits change."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from enbanc.constraints.passes import Rules
from enbanc.decoding.allowed import Allowed
from enbanc.decoding.arrays import I32, I64, Lists, Records, joined
from enbanc.decoding.batches import merged, split
from enbanc.decoding.coarse import coarsened
from enbanc.forest.scores import Columns, Head, encode, seal_of, with_refinement
from enbanc.models.base import Model
from enbanc.worker import containment
from enbanc.worker.cache import Chore, run_chores
from enbanc.worker.disclosure import Disclosure, Questions
from enbanc.worker.effort import Effort
from enbanc.worker.mirror import Mirror


class Answer(NamedTuple):
    feed: int
    payload: bytes
    lists: int
    entries: int


class Share(NamedTuple):
    """One coordinator's part of a pass."""

    feed: int
    mirror: Mirror
    """The models' thread may use only its model."""
    head: Head
    claimed: tuple[I64, I64, I64]
    """As `Mirror.claim` gives it."""
    questions: Questions


def _calls(shares: list[Share]) -> list[list[int]]:
    """The shares that have nodes, in groups with one model. A batch may not have a session twice."""
    groups: list[tuple[Model, set[int], list[int]]] = []
    for at, share in enumerate(shares):
        if handles := set(share.questions.batch.asks["handle"].tolist()):
            for model, held, members in groups:
                if model is share.mirror.model and held.isdisjoint(handles):
                    held.update(handles)
                    members.append(at)
                    break
            else:
                groups.append((share.mirror.model, handles, [at]))
    return [members for *_, members in groups]


def _score(shares: list[Share], allowed: Allowed) -> list[tuple[Lists, list[int]]]:
    """Each share's lists and failed positions. A call of a model is a pass, so coordinators share one."""
    scored: dict[int, tuple[Lists, list[int]]] = {}
    for members in _calls(shares):
        model, batches = shares[members[0]].mirror.model, [shares[at].questions.batch for at in members]
        lists, failed = containment.score(model, merged(batches) if batches[1:] else batches[0], allowed)
        counts, start = [len(batch.asks) for batch in batches], 0
        for at, count, own in zip(members, counts, split(lists, counts), strict=True):
            scored[at] = own, [place - start for place in failed if 0 <= place - start < count]
            start += count
    return [scored.get(at) or (joined([]), []) for at in range(len(shares))]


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
    """Otherwise it only reads."""
    carries_probe: bool = False
    """Whether its last reading is to take along the probe for the pass before, as scoring would."""
    _fine: list[tuple[Lists, Records]] = field(default_factory=list)
    """For each share, its lists before any was made coarse, and their remarks."""

    @property
    def scored(self) -> int:
        """A position whose row is not in the batch may be scored twice."""
        again = sum(not each.in_batch for share in self.shares for each in share.questions.specials)
        return sum(len(share.claimed[0]) for share in self.shares) + again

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
        """On the models' thread. `finish` must follow."""
        run_chores(self.chores)
        for count, each in enumerate(self.reads, 1):
            containment.read(*each, as_batch=self.carries_probe and count == len(self.reads))
        answers, rules = [], Rules()
        barred = [rules.add(share.questions.batch, share.questions.guided) for share in self.shares]
        scored = _score(self.shares, allowed := rules.allowed())
        for share, (lists, failed), its_barred in zip(self.shares, scored, barred, strict=True):
            feed, mirror, head, (nodes, digests, levels), questions = share
            lists, remarks = self.disclosure.answer(
                mirror.model, questions, lists, failed + its_barred, allowed
            )
            self._fine.append((lists, remarks))
            lists, levels = coarsened(*lists, questions.batch.asks, levels)
            payload = encode(head, Columns(nodes, seal_of(nodes, digests), levels, lists, remarks))
            answers.append(Answer(feed, payload, len(nodes), len(lists.entries)))
        run_chores(self.afterwards)
        return answers

    def finish(self, answers: list[Answer]) -> Iterator[Answer]:
        """Just before they are sent, so that each takes along the fine lists asked for meanwhile."""
        for (feed, mirror, head, claimed, _), fine, answer in zip(
            self.shares, self._fine, answers, strict=True
        ):
            mirror.fine_lists.keep(claimed, *fine, head.number, len(mirror.forest.nodes))
            if refinement := mirror.refinement(head):
                lists, entries = len(refinement.scores.nodes), len(refinement.scores.lists.entries)
                payload = with_refinement(answer.payload, refinement)
                yield Answer(feed, payload, answer.lists + lists, answer.entries + entries)
            else:
                yield answer

"""Gives out placeholders in the order of reading. None depends on anything that comes after it.

So words that are added or changed leave the masked text before them as it was, and the firms need not read it
again.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from enbanc.domain.masks import MAX_MASKS, Mask
from enbanc.domain.request import RequestError
from enbanc.masking.match.parties import Parties, Traits, traits


class Placeholders:
    """Each spelling has one, and each party a number: Acme Ltd is [Party 1], and Acme [Party 1-2]."""

    def __init__(self, inherited: Sequence[Mask], earlier: Mapping[int, Traits]) -> None:
        self._earlier, self.traits = earlier, dict[int, Traits]()
        self._inherited = {mask.text: mask.placeholder for mask in inherited}
        self._given: dict[str, str] = {}
        self._taken = set(self._inherited.values())
        self._inherited_labels = set(map(label_of, self._taken))
        self._given_labels, self._own_labels = set[str](), set[str]()
        self._counts, self._parties = Counter[str](), Parties()
        self._renumbered: dict[str, str] = {}
        self._unmet = list(inherited)

    def of(self, spelling: str, kind: str) -> str:
        if spelling not in self._given:
            if len(self._given) == MAX_MASKS:
                raise RequestError(f"the prompt needs over {MAX_MASKS:,} placeholders", "mask")
            if placeholder := self._inherited.get(spelling):
                self._traits(spelling, kind_of(placeholder))  # A later prompt may need them.
            if not placeholder or label_of(placeholder) in self._own_labels:
                placeholder = self._new(spelling, kind)
            self._given[spelling] = placeholder
            self._given_labels.add(label_of(placeholder))
        return self._given[spelling]

    def leave_out(self, labels: Iterable[str]) -> bool:
        """Keeps the prompt's own labels from being given out. False if it is too late for one."""
        own = set(map(label_of, labels))
        self._own_labels |= own - self._given_labels
        return own.isdisjoint(self._given_labels)

    def masks(self) -> tuple[Mask, ...]:
        """Only those of this prompt. The models may write any other, and it must not become a name."""
        return tuple(Mask(each, text, text.endswith(".")) for text, each in self._given.items())

    def _new(self, spelling: str, kind: str) -> str:
        for mask in self._unmet:
            self._parties.label(
                self._traits(mask.text, kind_of(mask.placeholder)), label_of(mask.placeholder)
            )
        self._unmet = []
        label = self._parties.label(self._traits(spelling, kind), lambda: self._number(kind))
        if label in self._own_labels:
            label = self._renumbered[label] = self._renumbered.get(label) or self._number(kind_of(label))
        placeholder, numbers = f"[{label}]", itertools.count(2)
        if placeholder in self._taken and spelling.isupper():
            placeholder = placeholder.upper()
        while placeholder in self._taken:
            placeholder = f"[{label}-{next(numbers)}]"
        self._taken.add(placeholder)
        return placeholder

    def _traits(self, spelling: str, kind: str) -> Traits:
        key = hash((spelling, kind))
        return self.traits.setdefault(key, self._earlier.get(key) or traits(spelling, kind))

    def _number(self, kind: str) -> str:
        while True:
            self._counts[kind] += 1
            label = f"{kind} {self._counts[kind]}"
            if label not in self._own_labels and label not in self._inherited_labels:
                return label


def label_of(placeholder: str) -> str:
    return placeholder.strip("[]").partition("-")[0].capitalize()


def kind_of(placeholder: str) -> str:
    return label_of(placeholder).split()[0]

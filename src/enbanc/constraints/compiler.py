"""From what a request asks for to the automaton that is stored. See journal/guided-output.md.

Its work is bounded only by the automaton's size. So a gateway runs it through `process.py`.
"""

import json
import re

from enbanc.constraints.automaton import ACCEPTS, MAX_BYTES, pack
from enbanc.constraints.hidden import Hidden
from enbanc.constraints.network import Node, determinized, embed, write
from enbanc.constraints.patterns import matching
from enbanc.constraints.regular import ANY_TEXT, Language, Unsupported, too_large
from enbanc.constraints.schemas import Document
from enbanc.constraints.values import Values
from enbanc.domain.constraints import Job
from enbanc.domain.thought import Thought

_NEGATES = re.compile('"(?:not|oneOf|if)":').search
_BLANK = r"[\s\x1c-\x1f\x85]"
"""Python strips these from both sides of a thought."""


def automaton_for(job: Job) -> bytes:
    """Raises Unsupported."""
    try:
        states = determinized(_network(job), frozenset(job.alphabet))
    except (RecursionError, MemoryError):
        raise too_large() from None
    except Unsupported:
        raise
    except Exception:  # The metaschema does not cover all that a reference can reach, nor Python's patterns.
        raise Unsupported("a part of it is malformed") from None
    if not states:
        partly = ", or only in a way that `not`, `oneOf` and `if` do not cover" * bool(
            _NEGATES(job.constraint.schema)
        )
        raise Unsupported(f"no text that the models can write fits it{partly}")
    if len(packed := pack(states)) > MAX_BYTES:
        raise too_large()
    return packed


def _network(job: Job) -> Node:
    asked, start, end = job.constraint, Node(), Node(ACCEPTS)
    answer, hidden = write(start, b" ") if job.drops_space else start, Hidden(job)
    if job.thought:
        answer = _after_thought(answer, job.thought)
    if asked.schema:
        Values(hidden).lead(answer, Document(json.loads(asked.schema), hidden.vetted).root, end)
        return start
    text = Language.of(hidden.sent(list(asked.choice))) if asked.choice else ANY_TEXT
    text = text if asked.regex is None else matching(hidden.vetted(asked.regex)).both(hidden.unchanged)
    if marks := job.thought:  # These would be taken off the answer, or make a thought of it.
        text = text.without(
            matching(f"(?s)(?:{_BLANK}|{re.escape(marks.opening)}|{re.escape(marks.closing)}).*")
        )
    embed(answer, text.both(hidden.prose), end)
    return start


def _after_thought(start: Node, thought: Thought) -> Node:
    """A thought is free text. It ends at its first closing mark."""
    opening, closing, blanks = re.escape(thought.opening), re.escape(thought.closing), matching("[ \n]{0,4}")
    closed, answer = Node(), Node()
    if not thought.opened:
        start.leaps.append(answer)
        embed(start, matching(f"[ \n]{{0,4}}{opening}"), start := Node())
    embed(start, matching(f"(?s).*{closing}").without(matching(f"(?s).*{closing}.+")), closed)
    embed(closed, blanks, answer)
    return answer

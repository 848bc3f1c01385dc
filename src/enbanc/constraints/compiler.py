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
from enbanc.domain.constraints import Constraint, Job
from enbanc.domain.thought import Thought
from enbanc.domain.tools import BEFORE_ARGUMENTS, BEFORE_NAME, END, MARK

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
    if job.thought and asked.may_think:
        answer = _after_thought(answer, job.thought)
    values, calls = Values(hidden), Node()
    if asked.tools:
        answer.leaps.append(calls)
        _calls(calls, asked, hidden, values, end)
    if asked.must_call:
        return start
    if asked.schema:
        values.lead(answer, (Document(json.loads(asked.schema), hidden.vetted).root,), end)
        return start
    text = Language.of(hidden.sent(list(asked.choice))) if asked.choice else ANY_TEXT
    text = text if asked.regex is None else matching(hidden.vetted(asked.regex)).both(hidden.unchanged)
    if job.thought and asked.has_form:  # These would be taken off the answer, or make a thought of it.
        marks = "|".join(map(re.escape, (job.thought.opening, job.thought.closing)))
        start_of = f"{_BLANK}|{marks}" if asked.may_think else f"{_BLANK}*(?:{marks})"
        text = text.without(matching(f"(?s)(?:{start_of}).*"))
    if asked.tools:
        text = text.without(matching(MARK, search=True))
    embed(answer, text.both(hidden.prose), Node(leaps=[end] + [calls] * (not asked.has_form)))
    return start


def _calls(start: Node, asked: Constraint, hidden: Hidden, values: Values, end: Node) -> None:
    named, after = write(start, BEFORE_NAME.encode()), Node()
    for name, schema in asked.tools:
        try:
            root = Document(json.loads(schema), hidden.vetted).root
            head = write(named, (json.dumps(hidden.sent(name)) + BEFORE_ARGUMENTS).encode())
            values.lead(head, (root, root.beside({"type": "object"})), after)
        except Unsupported as error:
            raise Unsupported(f"in the tool {name}, {error}") from None
    called = write(after, END.encode(), Node(leaps=[end]))
    if not asked.calls_once:
        write(called, b"\n", start)


def _after_thought(start: Node, thought: Thought) -> Node:
    """A thought is free text. It ends at its first closing mark."""
    closing, blanks = re.escape(thought.closing), matching("[ \n]{0,4}")
    closed, answer = Node(), Node()
    if not thought.opened:
        start.leaps.append(answer)
        start = write(start, thought.opening.encode())  # A blank before it would commit a model to thinking.
    embed(start, matching(f"(?s).*{closing}").without(matching(f"(?s).*{closing}.+")), closed)
    embed(closed, blanks, answer)
    return answer

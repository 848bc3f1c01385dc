"""From what a request asks for to the automaton that is stored. See journal/guided-output.md.

Its work is bounded only by the automaton's size. So a gateway runs it as a process, which it can end.
"""

import gc
import json
import os
import re
import resource
import signal
import sys
from typing import NoReturn

import msgspec

from enbanc.constraints.automaton import ACCEPTS, MAX_BYTES, pack
from enbanc.constraints.hidden import Hidden
from enbanc.constraints.network import Node, determinized, embed, write
from enbanc.constraints.patterns import matching
from enbanc.constraints.regular import ANY_TEXT, Language, Unsupported, too_large
from enbanc.constraints.schemas import Document
from enbanc.constraints.values import Values
from enbanc.domain.constraints import Job
from enbanc.domain.thought import Thought

_MEMORY = 1 << 30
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


def _out_of_time(*_: object) -> NoReturn:
    raise too_large()


def main() -> None:
    """Reads a job, and writes its automaton or, in a list, why it has none. It is given its seconds."""
    seconds = int(sys.argv[1])
    gc.disable()
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_CPU, (2 * seconds, 2 * seconds))
    signal.signal(signal.SIGPROF, _out_of_time)
    job = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Job)
    if sys.platform == "linux":  # Others do not enforce it.
        resource.setrlimit(resource.RLIMIT_DATA, (_MEMORY, _MEMORY))
    result: bytes | list[str]
    try:
        signal.setitimer(signal.ITIMER_PROF, seconds)
        result = automaton_for(job)
    except Unsupported as error:
        result = [str(error)]
    signal.setitimer(signal.ITIMER_PROF, 0)
    sys.stdout.buffer.write(msgspec.msgpack.encode(result))
    sys.stdout.flush()
    os._exit(0)  # Freeing a large network would take as long again.


if __name__ == "__main__":
    main()

"""The last lines of a run: where the time went, each failure in short, and the counts."""

import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from tests.runner.queue import Queue

_FRAME = re.compile(r'(?:tests|enbanc)/(?:\w+/)*(\w+\.py)(?::|", line )(\d+)')


def lines(queue: Queue, outcomes: Mapping[str, Sequence[Any]]) -> Iterator[str]:
    """`outcomes` has pytest's reports by their outcome."""
    seconds = Counter[str]()
    for each in queue.measured:
        seconds[re.split(r"[/.]", each.test.removeprefix("tests/"))[0]] += each.cost.cpu
    most = ", ".join(f"{name} {each:.0f}" for name, each in seconds.most_common(8))
    yield f"Processor seconds: {seconds.total():.0f} ({most})"
    for report in [*outcomes.get("failed", ()), *outcomes.get("error", ())]:
        text = report.longreprtext
        said = re.findall(r"^E[ |]+([^+|\s].*)", text, re.MULTILINE) or [text.partition("\n")[0]]
        yield f"* {report.nodeid}"
        yield "  " + " > ".join(map(":".join, _FRAME.findall(text)[-4:]))
        yield from ("  " + line[:240] for line in dict.fromkeys([said[0], *said[-2:]]))
        yield f"  Its files and logs: {queue.logs[report.nodeid]}"
    if unrun := queue.unfinished - queue.logs.keys():
        yield f"{len(unrun)} tests did not run, and count as failed."
    failed = queue.unfinished | queue.logs.keys()
    passed, skipped = (
        {report.nodeid for kind in kinds for report in outcomes.get(kind, ())} - failed
        for kinds in (("passed", "xpassed"), ("skipped", "xfailed"))
    )
    yield f"{len(passed)} passed, {len(failed)} failed, {len(skipped)} skipped"

"""`python -m tests.summary JUNIT.xml...` says where the time went, and then each failure in a few lines."""

import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

_FRAME = re.compile(r'(?:tests|enbanc)/(?:\w+/)*(\w+\.py)(?::|", line )(\d+)')


def summary(reports: list[Path]) -> Iterator[str]:
    cases, seconds = [], Counter[str]()
    for report in reports:
        (suite,) = ElementTree.parse(report).iter("testsuite")
        yield f"{report.stem}: {suite.get('tests')} tests in {suite.get('time')} s."
        cases += suite.iter("testcase")
    for case in cases:
        seconds[case.get("classname", "").removeprefix("tests.").partition(".")[0]] += float(
            case.get("time", 0)
        )
    yield "Seconds: " + ", ".join(f"{name} {each:.0f}" for name, each in seconds.most_common(10))
    for case in cases:
        for fault in (*case.iter("failure"), *case.iter("error")):
            said = re.findall(r"^E[ |]+([^+|\s].*)", fault.text or "", re.MULTILINE) or [
                fault.get("message", "")
            ]
            yield f"* {case.get('name')}"
            yield "  " + " > ".join(map(":".join, _FRAME.findall(fault.text or "")[-4:]))
            yield from ("  " + line[:240] for line in dict.fromkeys([said[0], *said[-2:]]))


if __name__ == "__main__":
    print(*summary([*map(Path, sys.argv[1:])]), sep="\n")

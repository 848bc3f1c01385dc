"""The outside check at a small size, and proof that each of its rules can fail."""

import asyncio
import copy
import json
from collections.abc import Callable

import pytest

from tests.independent.checker import RULES, Record, check
from tests.independent.recorder import Entry
from tests.independent.run import parse, record

FAULTS = ["reweigh", "kill-coordinator", "kill-gateway", "cut-up", "blackout"]


def _first_commit(seen: Record) -> Entry:
    return next(seen.events("commit"))[1]["data"]


def _change_a_token(seen: Record) -> None:
    _first_commit(seen)["tokens"][0] += 1


def _forget_a_token(seen: Record) -> None:
    read = seen.answered("read")[-1]
    stale = {**read["body"], "tokens": read["body"]["tokens"][:-1]}
    seen.entries.append({**read, "sent": read["got"] + 1, "got": read["got"] + 2, "body": stale})


def _skip_a_token(seen: Record) -> None:
    _first_commit(seen)["start"] += 1


def _disagree_with_the_reference(seen: Record) -> None:
    for reference in seen.kinds["reference"]:
        reference["body"]["tokens"][0] += 1


def _drop_a_firm(seen: Record) -> None:
    next(span for entry in seen.answered("provenance") for span in entry["body"]["spans"])["workers"].pop()


def _write_while_a_firm_is_away(seen: Record) -> None:
    seen.kinds["firm_away"][0]["got"] = seen.views[-1]["got"]


def _fail_a_session(seen: Record) -> None:
    seen.views[-1]["body"].update(state="failed", finish_reason="failed")


def _start_twice(seen: Record) -> None:
    seen.listed[0]["matter"] = seen.listed[1]["matter"]


def _complete_with_a_draft(seen: Record) -> None:
    chunk = {"id": next(iter(seen.last)), "choices": [{"text": "a draft"}]}
    seen.entries.append(
        {"kind": "completion", "status": 200, "request": {"matter": ""}, "events": [{"data": chunk}]}
    )


def _revive_a_key(seen: Record) -> None:
    next(entry for entry in seen.kinds["key"] if entry["status"] == 401)["status"] = 200


def _crash_a_route(seen: Record) -> None:
    seen.kinds["key"][0]["status"] = 500


def _log_a_prompt(seen: Record) -> None:
    seen.entries.append({"kind": "leak", "log": "gateway-0.log"})


FORGERIES: list[Callable[[Record], None]] = [  # one for each rule, in their order
    _change_a_token,
    _forget_a_token,
    _skip_a_token,
    _disagree_with_the_reference,
    _drop_a_firm,
    _write_while_a_firm_is_away,
    _fail_a_session,
    _start_twice,
    _complete_with_a_draft,
    _revive_a_key,
    _crash_a_route,
    _log_a_prompt,
]


@pytest.mark.heavy
def test_clients_see_every_promise_kept_through_faults(tmp_path):
    firm = {"weight": 1, "rtt_ms": 10, "pass_ms": 20, "stall_rate": 0.01, "stall_ms": [200, 800]}
    conditions = tmp_path / "conditions.json"
    conditions.write_text(json.dumps({"firms": [firm] * 3}))
    size = [
        "--sessions=20",
        "--tokens=80",
        "--store=sqlite",
        "--coordinators=2",
        f"--conditions={conditions}",
    ]
    entries = asyncio.run(record(parse([f"--dir={tmp_path / 'run'}", *size, "--faults", *FAULTS])))

    assert check(entries) == {}
    assert [fault["name"] for fault in Record(entries).kinds["fault"]] == FAULTS
    for rule, forge in zip(RULES, FORGERIES, strict=True):
        forged = copy.deepcopy(entries)
        forge(Record(forged))
        assert list(rule(Record(forged))), f"{rule.__name__} missed {forge.__name__}"

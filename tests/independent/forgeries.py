"""One doctored record for each rule, to show that the rule can fail."""

import math
import multiprocessing
import sys
from collections.abc import Callable

from tests.independent.checker import RULES
from tests.independent.record import Entry, Record

CAUGHT = 7


def _first_commit(seen: Record) -> Entry:
    return next(seen.events("commit"))[1]["data"]


def _change_a_token(seen: Record) -> None:
    _first_commit(seen)["tokens"][0] += 1


def _forget_a_token(seen: Record) -> None:
    read = next(read for read in reversed(seen.answered("read")) if read["body"]["tokens"])
    stale = {**read["body"], "tokens": read["body"]["tokens"][:-1]}
    seen.entries.append({**read, "sent": read["got"] + 1, "got": read["got"] + 2, "body": stale})


def _skip_a_token(seen: Record) -> None:
    _first_commit(seen)["start"] += 1


def _disagree_with_the_reference(seen: Record) -> None:
    for reference in seen.kinds["reference"]:
        reference["body"]["tokens"][0] += 1


def _send_a_name(seen: Record) -> None:
    start = max(seen.answered("start"), key=lambda start: "mask" in start["request"])
    last = seen.last[start["body"]["id"]]
    start["request"].setdefault("mask", {"hide": [last["prompt"][:9]]})
    last["masking"] = {"prompt": last["prompt"], "masks": []}


def _break_a_constraint(seen: Record) -> None:
    seen.views[-1]["body"].update(structured_outputs={"choice": ["never written"]}, finish_reason="stop")


def _borrow_a_cache(seen: Record) -> None:
    for last in seen.last.values():
        last["cached_tokens"] = last["prompt_tokens"] - 1


def _drop_a_firm(seen: Record) -> None:
    next(span for entry in seen.answered("provenance") for span in entry["body"]["spans"])["workers"].pop()


def _write_while_a_firm_is_away(seen: Record) -> None:
    seen.episodes("away")[0]["end"] = seen.views[-1]["got"]


def _credit_a_dead_server(seen: Record) -> None:
    read = next(entry for entry in reversed(seen.answered("provenance")) if entry["body"]["spans"])
    down = [server for _, server, _, _ in read["body"]["workers"]]
    seen.entries.append({"kind": "episode", "fault": "forged", "start": 0, "end": math.inf, "down": down})


def _pause_in_silence(seen: Record) -> None:
    for _, event in seen.events("paused"):
        event["data"]["waiting_for"] = []


def _never_resume(seen: Record) -> None:
    seen.episodes("announced")[0]["survivable"] = True


def _fail_a_session(seen: Record) -> None:
    seen.views[-1]["body"].update(state="failed", finish_reason="failed")


def _start_twice(seen: Record) -> None:
    seen.listed[0]["matter"] = seen.listed[1]["matter"]


def _complete_with_a_draft(seen: Record) -> None:
    chunk = {"id": next(iter(seen.last)), "choices": [{"text": "a draft"}]}
    seen.entries.append(
        {"kind": "completion", "status": 200, "request": {"matter": ""}, "events": [{"data": chunk}]}
    )


def _answer_a_line_twice(seen: Record) -> None:
    lines = seen.answered("results")[0]["body"]
    lines.append(lines[0])


def _queue_again(seen: Record) -> None:
    for stream in seen.kinds["stream"]:
        stream["waits"].append({"event": "queued", "at": stream["got"]})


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
    _send_a_name,
    _break_a_constraint,
    _borrow_a_cache,
    _drop_a_firm,
    _write_while_a_firm_is_away,
    _credit_a_dead_server,
    _pause_in_silence,
    _never_resume,
    _fail_a_session,
    _start_twice,
    _complete_with_a_draft,
    _answer_a_line_twice,
    _queue_again,
    _revive_a_key,
    _crash_a_route,
    _log_a_prompt,
]


def _try(seen: Record, index: int) -> None:
    FORGERIES[index](seen)
    sys.exit(CAUGHT if any(RULES[index](Record(seen.entries))) else 0)


def missed(seen: Record) -> list[str]:
    """The rules that overlook their forgery. Each is tried in a fork, since a record is too large to copy."""
    blind = []
    for index, rule in enumerate(RULES):
        fork = multiprocessing.get_context("fork").Process(target=_try, args=(seen, index))
        fork.start()
        fork.join()
        if fork.exitcode != CAUGHT:
            blind.append(rule.__name__)
    return blind

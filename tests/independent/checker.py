"""Each promise as a rule over the record. A rule yields one line for every breach."""

import bisect
import itertools
import json
import math
import operator
import re
from collections import defaultdict
from collections.abc import Iterator

import jsonschema

from tests.independent import episodes
from tests.independent.record import SETTINGS, Entry, Record, reference_request

ENDINGS = {"stop": "finished", "length": "finished", "cancelled": "cancelled"}
STATUSES = {
    "start": {201, 429},
    "completion": {200, 429},
    "user": {201},
    "publish": {201},
    "search": {200, 429},
    "key": {200, 401},
    "foreign": {404},
    "delete": {200, 204, 404},
    "read": {200, 404},
    "provenance": {200, 404},
}


def tokens_never_change(record: Record) -> Iterator[str]:
    for session, _, start, tokens in record.sightings():
        if record.last[session]["tokens"][start : start + len(tokens)] != tokens:
            yield f"{session}: the tokens shown at {start} are not those that it ended with"
    for view in record.views:
        seen, last = view["body"], record.last[view["body"]["id"]]
        if not last["text"].startswith(seen["text"]):
            yield f"{last['id']}: text was taken back"
        fixed = ("finish_reason", "tokens", "text") if seen["finish_reason"] else ()
        if any(seen[name] != last[name] for name in (*SETTINGS, "roster", "masking", *fixed)):
            yield f"{last['id']}: its settings or its ending changed"


def nothing_shown_is_lost(record: Record) -> Iterator[str]:
    """A read has all that any client had been shown before the read was sent."""
    shown = defaultdict(list)
    for session, at, start, tokens in record.sightings():
        shown[session].append((at, start + len(tokens)))
    for counts in shown.values():
        counts[:] = itertools.accumulate(sorted(counts), lambda a, b: (b[0], max(a[1], b[1])))
    for entry in record.views + record.answered("provenance"):
        body = entry["body"]
        session = entry.get("session") or body["id"]
        has = sum(span["count"] for span in body["spans"]) if "spans" in body else len(body["tokens"])
        earlier = bisect.bisect(shown[session], (entry["sent"], 0))
        if earlier and has < (had := shown[session][earlier - 1][1]):
            yield f"{session}: {entry['route']} at {entry['sent']:.2f} has {has} tokens, after {had}"
    for entry in record.kinds["read"] + record.kinds["provenance"]:
        if entry["status"] == 404 and entry["got"] < record.deleted.get(entry["session"], math.inf):
            yield f"{entry['session']}: not found at {entry['sent']:.2f}"
    for session in record.last.keys() - record.deleted.keys() - {summary["id"] for summary in record.listed}:
        yield f"{session}: missing from its owner's history"


def streams_only_grow(record: Record) -> Iterator[str]:
    readers = defaultdict(list)
    for stream in record.kinds["stream"]:
        readers[stream["session"], stream["reader"]].append(stream)
    for (session, _), streams in readers.items():
        last, position, text = record.last[session], streams[0]["after"], ""
        events = [event for stream in streams for event in stream["events"]]
        for event in events:
            data = event["data"]
            text += data.get("text", "")
            if event["event"] == "commit":
                if data["start"] != position or not 0 < len(data["tokens"]) <= 1024:
                    yield f"{session}: {len(data['tokens'])} tokens at {data['start']} follow {position}"
                position = data["start"] + len(data["tokens"])
                if event["id"] != str(position):
                    yield f"{session}: id {event['id']} at {position}"
        done = events[-1]["data"] if events else {}
        ending = (done.get("finish_reason"), done.get("count"), position)
        if ending != (last["finish_reason"], len(last["tokens"]), len(last["tokens"])):
            yield f"{session}: its stream ended at {position} with {done}"
        if not (last["text"].endswith(text) if streams[0]["after"] else last["text"] == text):
            yield f"{session}: its stream's text is not its text"


def output_is_the_references(record: Record) -> Iterator[str]:
    expected = {entry["request"]: entry["body"] for entry in record.kinds["reference"]}
    for session, last in record.last.items():
        right = expected[reference_request(last)]
        if last["finish_reason"] == "cancelled":
            same = right["tokens"][: len(last["tokens"])] == last["tokens"]
        else:
            same = right["tokens"] == last["tokens"] and (last["masking"] or right["text"] == last["text"])
        if not same:
            yield f"{session}: differs from the reference"
    for start in record.answered("start"):
        if any(start["body"][name] != value for name, value in start["request"].items() if name != "mask"):
            yield f"{start['body']['id']}: does not use the settings that were sent"


def masked_names_reach_only_their_owner(record: Record) -> Iterator[str]:
    """The rule above shows that `masking.prompt` is what the firms got."""
    for start in record.answered("start"):
        if "mask" in start["request"]:
            last = record.last[start["body"]["id"]]
            sent = (last["masking"] or last)["prompt"].casefold()
            if any(term.casefold() in sent for term in start["request"]["mask"]["hide"]):
                yield f"{last['id']}: the firms got a hidden term"
            elif any(mask["placeholder"] in last["text"] for mask in last["masking"]["masks"]):
                yield f"{last['id']}: its owner was shown a placeholder"


def _fits(text: str, form: Entry) -> bool:
    if "json" not in form:
        return bool(re.fullmatch(form["regex"], text)) if "regex" in form else text in form["choice"]
    try:
        return jsonschema.Draft202012Validator(form["json"]).is_valid(json.loads(text))
    except ValueError:
        return False


def guided_text_fits(record: Record) -> Iterator[str]:
    for session, last in record.last.items():
        form, text = last["structured_outputs"], last["text"]
        if form and last["finish_reason"] == "stop" and not _fits(text, form):
            yield f"{session}: its text does not fit its constraint"
        if set(last["bad_words"]) & set(re.findall(r"(\w+)\W", text.lower())):
            yield f"{session}: has a bad word"


def _common(a: list[int], b: list[int]) -> int:
    return sum(itertools.takewhile(bool, map(operator.eq, a, b)))


def no_user_reuses_anothers_reading(record: Record) -> Iterator[str]:
    """Many users send the same prompts. One that starts like no published text is warm only from her own."""
    published = tuple(entry["request"]["text"][:4] for entry in record.kinds["publish"])
    texts = defaultdict(list)
    for session, owner in {read["session"]: read["owner"] for read in record.answered("read")}.items():
        texts[owner].append(
            (record.last[session]["prompt_token_ids"] + record.last[session]["tokens"], session)
        )
    for hers in map(sorted, texts.values()):
        for place, (tokens, session) in enumerate(hers):
            last, nearest = (
                record.last[session],
                hers[max(place - 1, 0) : place] + hers[place + 1 : place + 2],
            )
            shared = max((_common(tokens, other) for other, _ in nearest), default=0)
            bound = last["prompt_tokens"] if last["prompt"].startswith(published) else max(shared, 1)
            if last["cached_tokens"] > bound:
                yield f"{session}: {last['cached_tokens']} tokens were cached, and at most {bound} could be"


def every_token_names_every_firm(record: Record) -> Iterator[str]:
    rosters = {
        roster["id"]: sorted(
            (seat["firm"], seat["model"], seat["weight"]) for seat in roster["roster"]["members"]
        )
        for roster in record.answered("rosters")[-1]["body"]["data"]
    }
    longest: dict[str, list[tuple[str, ...]]] = defaultdict(list)
    for entry in record.answered("provenance"):
        session, workers, servers = entry["session"], entry["body"]["workers"], []
        for span in entry["body"]["spans"]:
            named = [workers[index] for index in span["workers"]]
            seats = sorted((firm, model, weight) for firm, _, model, weight in named)
            if any(not server.startswith(f"{firm}/") for firm, server, _, _ in named):
                yield f"{session}: the span at {span['start']} credits a firm with another's server"
            if seats != rosters[record.last[session]["roster"]] or span["start"] != len(servers):
                yield f"{session}: the span at {span['start']} is out of place or is not its roster"
            servers += [tuple(server for _, server, _, _ in named)] * span["count"]
        if any(a != b for a, b in zip(servers, longest[session], strict=False)):
            yield f"{session}: its provenance changed"
        longest[session] = max(servers, longest[session], key=len)
    for session in record.last.keys() - record.deleted.keys():
        if len(longest[session]) != len(record.last[session]["tokens"]):
            yield f"{session}: its provenance does not cover its tokens"


def sessions_end_as_asked(record: Record) -> Iterator[str]:
    cancelled = {entry["session"] for entry in record.kinds["cancel"]}
    native = {start["body"]["id"] for start in record.answered("start")}
    for session, last in record.last.items():
        unasked = last["state"] == "cancelled" and session in native and session not in cancelled
        if unasked or ENDINGS.get(last["finish_reason"]) != last["state"]:
            yield f"{session}: is {last['state']}, {last['finish_reason']}, {last.get('error')}"
        room = last["max_tokens"] - len(last["tokens"])
        if room < 0 or (room and last["finish_reason"] == "length"):
            yield f"{session}: has {len(last['tokens'])} tokens of {last['max_tokens']}"
        if any(stop in last["text"] for stop in last["stop"]):
            yield f"{session}: ran past a stop string"
    for entry in record.answered("cancel"):
        if entry["body"]["finish_reason"] is None:
            yield f"{entry['session']}: open after its cancellation"


def one_request_makes_one_session_or_none(record: Record) -> Iterator[str]:
    sessions, statuses = defaultdict(set), defaultdict(set)
    for session in record.listed + [start["body"] for start in record.answered("start")]:
        sessions[session["matter"]].add(session["id"])
    for entry in record.kinds["start"] + record.kinds["completion"]:
        statuses[entry["request"]["matter"]].add(entry["status"])
    for entry in record.answered("results"):
        for line in entry["body"]:
            statuses[line["custom_id"]].add(line["response"]["status_code"])
    for label, ids in sessions.items():
        if len(ids) > 1 or not statuses[label] & {0, 200, 201, 504}:
            yield f"{label}: was answered {sorted(statuses[label])} and made {sorted(ids)}"


def completions_send_only_committed_text(record: Record) -> Iterator[str]:
    for entry in record.answered("completion"):
        frames = [event["data"] for event in entry["events"]]
        chunks = [frame for frame in frames if frame != "[DONE]" and "choices" in frame]
        if chunks:
            text = "".join(choice["text"] for chunk in chunks for choice in chunk["choices"])
            last = record.last.get(chunks[0]["id"])
            if not last or not (
                last["text"] == text if "[DONE]" in frames else last["text"].startswith(text)
            ):
                yield f"{chunks[0]['id']}: the completion's text is not the session's"


def each_line_of_a_batch_runs_once(record: Record) -> Iterator[str]:
    results, sessions = defaultdict(list), defaultdict(list)
    for line in (line for entry in record.answered("results") for line in entry["body"]):
        results[line["custom_id"]].append(line)
    for summary in record.listed:
        sessions[summary["matter"]].append(summary["id"])
    for upload in record.answered("upload"):
        for number, line in enumerate(upload["request"]["lines"], 1):
            label, asked = line["custom_id"], line["body"]
            errors = [result["error"] and result["error"]["line"] for result in results[label]]
            if (errors, len(sessions[label])) != (([None], 1) if asked["max_tokens"] > 0 else ([number], 0)):
                yield f"{label}: has the results {results[label]} and the sessions {sessions[label]}"
            elif sessions[label]:
                answer, last = results[label][0]["response"]["body"], record.last[sessions[label][0]]
                if (answer["id"], answer["choices"][0]["text"]) != (last["id"], last["text"]):
                    yield f"{label}: its result is not its session's text"
                if last["state"] != "finished" or any(last[n] != asked[n] for n in asked.keys() - {"model"}):
                    yield f"{label}: did not run as it was asked"


def no_lawyer_goes_back_to_the_queue(record: Record) -> Iterator[str]:
    begun: dict[str, float] = defaultdict(lambda: math.inf)
    for session, at, _, tokens in record.sightings():
        if tokens:
            begun[session] = min(begun[session], at)
    back = {
        v["body"]["id"]
        for v in record.views
        if v["body"]["state"] == "queued" and v["sent"] > begun[v["body"]["id"]]
    }
    for stream in record.kinds["stream"]:
        commits = (event["at"] for event in stream["events"] if event["event"] == "commit")
        since = stream["sent"] if stream["sent"] > begun[stream["session"]] else next(commits, math.inf)
        if any(wait["event"] == "queued" and wait["at"] > since for wait in stream["waits"]):
            back.add(stream["session"])
    for session in (back & record.births().keys()) - record.heavy():
        yield f"{session}: was queued after it had shown a token"


def removals_and_keys_last(record: Record) -> Iterator[str]:
    for session in record.deleted.keys() & {summary["id"] for summary in record.listed}:
        yield f"{session}: is back after its deletion"
    for entry in record.kinds["key"]:
        if entry["status"] in (200, 401) and entry["status"] != entry["expect"]:
            yield f"a key got {entry['status']} at {entry['sent']:.2f}, not {entry['expect']}"


def answers_are_the_documented_ones(record: Record) -> Iterator[str]:
    for entry in record.entries:
        if status := entry.get("status"):
            outage = {503} if entry["route"].startswith("GET ") else {503, 504}  # a read has no outcome
            if status not in STATUSES.get(entry["kind"], {200}) | outage:
                yield f"{entry['route']} at {entry['sent']:.2f}: {status} {entry.get('body')}"
            elif status >= 400 and entry["body"]["error"].keys() != {"message", "type", "code", "param"}:
                yield f"{entry['route']}: the error has the wrong shape"


def logs_hold_no_secret(record: Record) -> Iterator[str]:
    yield from (f"{entry['log']} holds a prompt or a key" for entry in record.kinds["leak"])


RULES = [
    tokens_never_change,
    nothing_shown_is_lost,
    streams_only_grow,
    output_is_the_references,
    masked_names_reach_only_their_owner,
    guided_text_fits,
    no_user_reuses_anothers_reading,
    every_token_names_every_firm,
    episodes.nothing_is_written_without_a_firm_or_a_second_disk,
    episodes.no_token_names_a_server_that_was_down,
    episodes.a_pause_names_the_absent_firms,
    episodes.sessions_carry_on_through_a_survivable_fault,
    sessions_end_as_asked,
    one_request_makes_one_session_or_none,
    completions_send_only_committed_text,
    each_line_of_a_batch_runs_once,
    no_lawyer_goes_back_to_the_queue,
    removals_and_keys_last,
    answers_are_the_documented_ones,
    logs_hold_no_secret,
]


def check(record: Record) -> dict[str, list[str]]:
    """The breaches, by rule. An empty answer means that every promise held."""
    return {rule.__name__: breaches for rule in RULES if (breaches := list(rule(record)))}

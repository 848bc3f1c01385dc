"""Holds a record against each promise. Every check yields one line for each breach."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from enbanc.lab.bench import client, verify
from enbanc.lab.chaos.record import Call, Done, RecordedCommit, Recording, Story, View

IN_FLIGHT_S = 5.0
"""For how long after a firm has gone a client may still receive what it had already scored."""


def saved_before_told(record: Recording) -> Iterator[str]:
    for story in record.stories:
        for view in _views(story)[:-1]:
            if len(view.tokens) < view.told:
                yield f"{_name(story)}: told of {view.told} tokens while {len(view.tokens)} were saved"


def never_lost_or_changed(record: Recording) -> Iterator[str]:
    created = defaultdict(list)
    for story in record.stories:
        if story.id is None:
            continue
        created[story.user].append(story.id)
        tokens, views, done = story.tokens, _views(story), story.done
        for view in views:
            if view.tokens[: len(tokens)] != tokens[: len(view.tokens)]:
                yield f"{_name(story)}: the saved tokens are not those of the stream"
        if done and not (views and views[-1].at > done.at):
            yield f"{_name(story)}: it could not be read back at the end"
        elif done:
            saved = views[-1].tokens, views[-1].text, views[-1].finish_reason
            if saved != (tokens, story.text + done.text, done.finish_reason):
                yield f"{_name(story)}: at the end, what is saved differs from what was streamed"
    for user, sessions in created.items():
        if (listed := record.histories.get(user, [])) != sessions[::-1]:
            yield f"{user} started {len(sessions)} sessions, and the history lists {len(listed)} or others"


def grows_as_a_prefix(record: Recording) -> Iterator[str]:
    for story in record.stories:
        count, ended = 0, False
        for event in story.events:
            if isinstance(event, RecordedCommit):
                if ended or event.start != count or not event.tokens:
                    yield f"{_name(story)}: a commit at {event.start}, after {count} tokens"
                count = event.start + len(event.tokens)
            elif isinstance(event, Done):
                if event.count != count:
                    yield f"{_name(story)}: done at {event.count}, after {count} tokens"
                ended = True


def every_firm_is_heard(record: Recording) -> Iterator[str]:
    seats = [(member.firm, member.model, member.weight) for member in record.roster.members]
    for story in record.stories:
        if story.spans is not None:
            covered = 0
            for span in story.spans:
                named = [(firm, model, weight) for firm, _, model, weight in span.workers]
                if span.start != covered or named != seats:
                    yield f"{_name(story)}: token {covered} is not credited to every firm of the roster"
                covered = span.start + span.count
            if covered != len(story.tokens):
                yield f"{_name(story)}: provenance covers {covered} of {len(story.tokens)} tokens"
        yield from _heard_while_absent(record, story)


def sessions_carry_on(record: Recording) -> Iterator[str]:
    if not any(story.commits for story in record.stories):
        yield "no token was written at all"
    yield from (f"after {each.fault}, {each.missing}" for each in record.episodes if each.missing)
    for story in record.stories:
        done, commits = story.done, story.commits
        for call in story.events:
            if (
                isinstance(call, Call)
                and call.status
                and call.status >= 400
                and call.status not in (429, 503)
                and (call.status != 504 or call.request.startswith("GET "))  # a read has no outcome
            ):
                yield f"{_name(story)}: {call.request} was answered with {call.status} {call.detail}"
        if done is None:
            yield f"{_name(story)}: it never ended"
        elif done.finish_reason == "cancelled" and story.cancelled is not None:
            stalled = commits[-1].at if commits else story.submitted
            for episode in record.episodes:
                if stalled < episode.end:
                    yield f"{_name(story)}: it did not resume after {episode.fault}"
                    break
        elif done.finish_reason not in ("stop", "length"):
            yield f"{_name(story)}: it ended as {done.finish_reason}"


def equals_the_reference(record: Recording, directory: Path) -> Iterator[str]:
    """The longest run of each request goes to the reference, and the others must be prefixes of it."""
    runs = defaultdict(list)
    for story in record.stories:
        if story.commits:
            runs[json.dumps(story.body)].append(story)
    longest = []
    for stories in runs.values():
        model = max(stories, key=lambda story: len(story.tokens))
        tokens, text = model.tokens, model.text
        for story in stories:
            if story.tokens != tokens[: len(story.tokens)] or not text.startswith(story.text):
                yield f"{_name(story)}: it differs from session {model.id}, which has the same request"
            elif _finished(story) and len(story.tokens) != len(tokens):
                yield f"{_name(story)}: it ended sooner than session {model.id}, which has the same request"
        ending = [model.done.text] if model.done and _finished(model) else []
        longest.append(
            client.Attempt(
                lane=0,
                user=model.user,
                body=model.body | {"roster": record.roster.id},
                submitted=0,
                id=model.id,
                outcome="finished" if ending else "unfinished",
                tokens=tokens,
                text=[text, *ending],
            )
        )
    if longest:
        yield from verify.compare(directory, longest)


SAVED = "A word is saved before the client is told"
KEPT = "Committed words survive and never change"
PREFIX = "A stream only grows as a prefix"
REFERENCE = "The output equals the reference"
HEARD = "Every word records every firm, and none is decided without one"
RESUMED = "Sessions resume, and nodes rejoin, by themselves"


def check(record: Recording, directory: Path) -> dict[str, list[str]]:
    """Each promise, and its breaches. `directory` holds the models, as for `enbanc reference`."""
    checks: dict[str, Callable[[Recording], Iterator[str]]] = {
        SAVED: saved_before_told,
        KEPT: never_lost_or_changed,
        PREFIX: grows_as_a_prefix,
        REFERENCE: lambda record: equals_the_reference(record, directory),
        HEARD: every_firm_is_heard,
        RESUMED: sessions_carry_on,
    }
    return {promise: list(breaches(record)) for promise, breaches in checks.items()}


def _heard_while_absent(record: Recording, story: Story) -> Iterator[str]:
    """Tokens that came during a fault, too late to have been scored before it."""
    for episode in record.episodes:
        if not (episode.silenced or episode.away):
            continue
        since = episode.start if story.submitted > episode.start else episode.start + IN_FLIGHT_S
        late = [commit for commit in story.commits if since < commit.at < episode.end]
        if late and episode.away:
            yield f"{_name(story)}: token {late[0].start} came while {episode.away[0]} was away"
        elif late and story.submitted > episode.start:
            for span in story.spans or []:
                blamed = {server for _, server, _, _ in span.workers}.intersection(episode.silenced)
                if blamed and span.start < late[-1].start + len(late[-1].tokens):
                    yield f"{_name(story)}: token {span.start} is credited to {min(blamed)}, which was down"


def _views(story: Story) -> list[View]:
    return [event for event in story.events if isinstance(event, View)]


def _finished(story: Story) -> bool:
    return story.done is not None and story.done.finish_reason in ("stop", "length")


def _name(story: Story) -> str:
    return f"session {story.id}" if story.id else f"a request of {story.user}"

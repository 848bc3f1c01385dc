"""The checker on made-up records: a sound one passes, and each kind of breach is named."""

import random
from collections.abc import Callable
from pathlib import Path

import pytest

from enbanc.domain.roster import Member, Roster, Vocabulary
from enbanc.lab.chaos import checker
from enbanc.lab.chaos.faults import schedule
from enbanc.lab.chaos.record import (
    Call,
    ChaosError,
    Done,
    Episode,
    RecordedCommit,
    RecordedSpan,
    Recording,
    Story,
    View,
    load_episodes,
    load_record,
)
from enbanc.lab.chaos.report import pauses

ROSTER = Roster((Member("firm-00", 1, "a"), Member("firm-01", 2, "b")), Vocabulary("t", 9, 2, (0, 1)), 99)


def sound() -> Recording:
    workers = [("firm-00", "firm-00/0", "a", 1.0), ("firm-01", "firm-01/1", "b", 2.0)]
    events = [
        RecordedCommit(11, 0, [3, 4], "ab"),
        View(11.1, 2, [3, 4], "ab", None),
        Call(12, 0, "GET stream", 503, ""),
        RecordedCommit(30, 2, [5], ""),
        Done(30, "length", 3, "c"),
        View(40, 3, [3, 4, 5], "abc", "length"),
    ]
    story = Story(user="u", body={}, submitted=10, id="s", events=events, spans=[RecordedSpan(0, 3, workers)])
    away = Episode(fault="firm-away", began=11.5, start=12, end=28, outage=True, away=["firm-01"])
    return Recording(roster=ROSTER, stories=[story], histories={"u": ["s"]}, episodes=[away])


def change(index: int, **fields: object) -> Callable[[Recording], None]:
    def apply(record: Recording) -> None:
        for name, value in fields.items():
            setattr(record.stories[0].events[index], name, value)

    return apply


def given_up_while_stuck(record: Recording) -> None:
    story = record.stories[0]
    story.cancelled, story.events[3:5] = 35, [Done(35, "cancelled", 2, "")]


def credited_while_down(record: Recording) -> None:
    record.episodes = [Episode(fault="server-kill", began=5, start=5, end=15, silenced=["firm-01/1"])]


BREACHES = {
    "unsaved": (checker.saved_before_told, change(1, tokens=[3])),
    "changed meanwhile": (checker.never_lost_or_changed, change(1, tokens=[3, 8])),
    "lost": (checker.never_lost_or_changed, change(5, tokens=[3, 4])),
    "saved twice": (checker.never_lost_or_changed, change(5, tokens=[3, 4, 5, 5])),
    "other text": (checker.never_lost_or_changed, change(5, text="abd")),
    "unreadable": (checker.never_lost_or_changed, lambda record: record.stories[0].events.pop()),
    "created twice": (checker.never_lost_or_changed, lambda record: record.histories["u"].append("t")),
    "repeat": (checker.grows_as_a_prefix, change(3, start=1)),
    "gap": (checker.grows_as_a_prefix, change(3, start=3)),
    "short": (checker.grows_as_a_prefix, change(4, count=4)),
    "uncredited": (checker.every_firm_is_heard, lambda record: record.stories[0].spans[0].workers.pop()),
    "uncovered": (checker.every_firm_is_heard, lambda record: record.stories[0].spans.clear()),
    "without a firm": (checker.every_firm_is_heard, change(3, at=25)),
    "credited while down": (checker.every_firm_is_heard, credited_while_down),
    "server error": (checker.sessions_carry_on, change(2, status=500)),
    "read of unknown outcome": (checker.sessions_carry_on, change(2, status=504)),
    "failed": (checker.sessions_carry_on, change(4, finish_reason="failed")),
    "cancelled by nobody": (checker.sessions_carry_on, change(4, finish_reason="cancelled")),
    "stuck": (checker.sessions_carry_on, given_up_while_stuck),
}


@pytest.mark.parametrize("breach", BREACHES)
def test_each_breach_is_caught(breach: str) -> None:
    (check, commit_breach), record = BREACHES[breach], sound()
    assert not list(check(record))
    commit_breach(record)
    assert list(check(record))


def test_a_write_may_be_told_that_its_outcome_is_unknown() -> None:
    record = sound()
    change(2, request="POST cancel", status=504)(record)
    assert not list(checker.sessions_carry_on(record))


def test_a_pause_counts_whole_or_from_the_end_of_an_outage() -> None:
    record = sound()
    calm, (pause,) = pauses(record)
    assert (calm, pause.longest_s) == (1, 2)
    record.episodes[0].outage = False
    assert pauses(record)[1][0].longest_s == 19


def test_records_and_episodes_are_read_back_or_refused_by_name(tmp_path: Path) -> None:
    path = tmp_path / "record"
    sound().save(path)
    assert load_record(path) == sound()
    with pytest.raises(ChaosError, match="not UTF-8"):
        load_episodes(path)
    path.write_bytes(b'\xef\xbb\xbf{"fault": "cut", "began": 1, "start": 2, "end": 3}\r\n\r\n')
    assert load_episodes(path) == [Episode(fault="cut", began=1, start=2, end=3)]
    with pytest.raises(ChaosError, match="not a record"):
        load_record(path)


def test_a_seed_fixes_the_order_of_faults() -> None:
    def names(seed: int, *words: str) -> list[str]:
        return [fault.name for fault in schedule(list(words), "postgres", random.Random(seed))]

    assert names(1) == names(1) != names(2)
    assert sorted(names(1, "gateway-kill", "power")) == ["all-power", "gateway-kill"]
    with pytest.raises(ChaosError, match="no fault 'sqlite'"):
        names(1, "sqlite")

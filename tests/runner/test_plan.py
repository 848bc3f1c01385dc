"""How tests are cut into jobs, and when a job may start."""

from pathlib import Path

from hypothesis import given
from hypothesis import strategies as st

from tests.runner import times
from tests.runner.plan import Case, Job, may_start, plan
from tests.runner.times import Cost, Measured


def job(cores: float, *, heavy: bool = True, timed: bool = False) -> Job:
    return Job([Case(0, "a.py", "", heavy, timed, Cost(10, 10 * cores))])


@given(
    st.lists(
        st.tuples(st.sampled_from("abcd"), st.sampled_from("xy"), st.integers(0, 2), st.floats(0.01, 900))
    ),
    st.integers(1, 64),
)
def test_each_test_is_in_one_job_with_its_like(drawn: list[tuple[str, str, int, float]], cores: int) -> None:
    cases = [
        Case(index, file, family, kind > 0, kind > 1, Cost(seconds, seconds))
        for index, (file, family, kind, seconds) in enumerate(drawn)
    ]
    jobs = plan(cases, cores)
    assert sorted(case for each in jobs for case in each.cases) == cases
    assert all(len({(case.heavy, case.timed) for case in each.cases}) == 1 for each in jobs)


def test_a_long_file_is_cut_and_starts_before_short_ones_which_are_joined() -> None:
    short = [Case(index, f"{index}.py", "", True, False, Cost(1, 1)) for index in range(5)]
    long = [Case(index, "long.py", "", True, False, Cost(10, 10)) for index in range(5, 105)]
    jobs = plan(short + long, 2)
    assert max(each.seconds for each in jobs) <= 130
    assert jobs[-1].cases == short
    assert len(plan([case._replace(bound=True) for case in long], 2)) == 1


def test_a_job_waits_for_its_cores_but_never_for_ever() -> None:
    assert may_start(job(4), [job(4)], 16, idle=8)
    assert not may_start(job(4), [job(12)], 16, idle=8)
    assert not may_start(job(4), [job(4)], 16, idle=2)
    assert may_start(job(1), [job(1)], 16, idle=0)
    assert may_start(job(4), [], 2, idle=0)


def test_only_timed_jobs_run_beside_a_timed_one() -> None:
    timed = job(1, timed=True)
    assert not may_start(timed, [job(1, heavy=False)], 32, idle=31)
    assert may_start(timed, [timed], 32, idle=31)
    assert not may_start(timed, [timed], 8, idle=7)


def test_the_record_knows_long_tests_and_guesses_new_ones_by_their_file(tmp_path: Path) -> None:
    costs = {"long[a b]": Cost(40, 100), "long[c]": Cost(60, 200), "short": Cost(2, 1)}
    run = [Measured(f"a.py::{name}", True, cost) for name, cost in costs.items()]
    times.write(times.condense(run), tmp_path / "record")
    record = times.read(tmp_path / "record")
    assert times.cost_of(record, "a.py::long[d]", True) == (50, 150)
    assert times.cost_of(record, "a.py::new", True) == (2, 1)
    assert times.cost_of(record, "new.py::new", True) > times.cost_of(record, "new.py::new", False)

"""The order in which tests are dealt to processes: the longest first, so that none starts last.

A file's tests stay in one process, where they share fixtures, unless they are listed in `APART` or `SHARES`.
The seconds are rough, and only their order matters. A test that is missing here is merely run later.
"""

import pytest

APART = {
    "chaos/test_broken_builds.py": 60,
    "chaos/test_half_faults.py": 220,
    "chaos/test_node_faults.py": 150,
    "chaos/test_store_faults.py": 200,
    "coordinator/test_consortium.py": 150,
    "engine/test_endings.py": 25,
    "engine/test_penalties.py": 25,
    "independent/test_from_outside.py": 120,
    "lab/test_going_back.py": 100,
    "lab/test_real_demo.py": 380,
    "lab/test_study.py::test_exact_equals_the_reference_on_the_standins": 150,
    "models/test_distil_network.py::test_the_base_of_a_clusters_adapters": 400,
    "models/test_transformers_cluster.py": 120,
    "promises/test_real_servers.py": 140,
    "promises/test_reference.py::test_drafts_change_the_speed": 110,
    "promises/test_reference.py::test_penalties": 120,
    "promises/test_reference.py::test_two_thousand_words": 300,
    "promises/test_slow_parts.py": 150,
    "replica/test_offsite.py::test_a_bucket": 70,
    "replica/test_offsite.py::test_a_folder_catches": 50,
    "replica/test_restorable.py": 80,
    "simulation/test_fuzz.py::test_no_kernel": 200,
    "simulation/test_schedules.py::test_a_": 100,
    "simulation/test_schedules.py::test_no": 200,
    "simulation/test_sweep.py": 250,
    "store/test_every_page.py": 80,
    "test_compile.py": 220,
    "upgrade/test_model_folders.py": 40,
    "upgrade/": 190,
}
"""For each start of a test's name, the seconds of one such test."""

TOGETHER = {
    "engine/test_copies.py": 50,
    "engine/test_exact.py": 50,
    "engine/test_scheduling.py": 80,
    "gateway/test_deployed.py": 140,
    "lab/test_study.py": 35,
    "test_monitoring.py": 100,
    "lab/test_up.py": 280,
    "models/test_transformers_reuse.py": 90,
    "promises/test_crashes.py": 210,
    "promises/test_new_model.py": 130,
    "promises/test_silence.py": 160,
    "promises/test_swap.py": 110,
    "replica/test_blank_outcomes.py": 170,
    "replica/test_broken_logs.py": 200,
    "replica/test_damage.py": 160,
    "replica/test_disks.py": 160,
    "replica/test_failover.py": 230,
    "replica/test_guarantees.py": 230,
    "replica/test_last_copies.py": 160,
    "replica/test_lost_pages.py": 200,
    "replica/test_machines.py": 90,
    "replica/test_obstacles.py": 200,
    "replica/test_pages.py": 160,
    "replica/test_rejoining.py": 170,
    "store/test_connections.py": 200,
    "store/test_restores.py": 130,
}
"""The seconds of a whole file, or of one of its shares."""

SHARES = {"store/test_restores.py": 6}
"""Files with many short tests, and how many processes share them."""

_HEAVY_S = 45
"""The guess for any other file with a heavy test."""


def deal(items: list[pytest.Item]) -> None:
    """Sort and group the tests for xdist's `--dist loadgroup --no-loadscope-reorder`."""
    heavy = {item.path for item in items if item.get_closest_marker("heavy")}
    seconds = {}
    for place, item in enumerate(items):
        name = item.nodeid.removeprefix("tests/")
        if alone := [each for start, each in APART.items() if name.startswith(start)]:
            seconds[item] = alone[0]
        else:
            file = name.partition("::")[0]
            seconds[item] = TOGETHER.get(file, _HEAVY_S * (item.path in heavy))
            item.add_marker(pytest.mark.xdist_group(f"{file}-{place % SHARES.get(file, 1)}"))
    items.sort(key=seconds.__getitem__, reverse=True)

# STOP-45: a contract's reading was thrown away

**Found** by a model that tested the core. A long read began again every 65 s. With three coordinators a contract had no copy, and SIGTERM paused it for 21 s.

**Cause.** Starvation was timed from the last move, whatever the progress. A former home was dropped if it was over the coordinator's share, and idle coordinators had even shares.

**Fix.** Starvation is timed from the last progress. A former home that is leaving, or has nothing else, stands in until the new one has the text. Shares go first to the coordinators that could fill them, by `Claim.total`.

**Tests.** In `tests/engine/test_passing.py`, the three on a copy, a leaving home and a reading that advances. The cases now end in 80 s, and pause for 0.0 s.

**Cost.** A server that reports slow progress keeps the text for longer.

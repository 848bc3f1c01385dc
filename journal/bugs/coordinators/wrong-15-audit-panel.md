# An audit said `model_not_served` of a model that was served

**Found by.** The core tester, a model.

**How it showed.** About one audit in several hundred, of sessions whose roster had drained.

**Cause.** The set of audited rosters was copied before the store was read. An audit that began meanwhile had its panel removed, and took the lack of seats for the firms' word.

**Fix.** The review looks at the live set, for evaluations too. `model_not_served` now needs each of a firm's known servers to have said that it lacks the model.
An evaluation also asks again when a server is seated on a new lane.

**Test.** `tests/coordinator/test_rosters_in_use.py`. Its first test failed when the set was copied again, and its second when a lack of seats was again taken for the firm's word. The second asking of an evaluation has no test of its own.

**Cost.** Nothing.

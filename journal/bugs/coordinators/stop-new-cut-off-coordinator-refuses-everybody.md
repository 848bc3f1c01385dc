# One cut-off coordinator had every new session refused

**Found by.** The core tester, a model.

**How it showed.** A coordinator with sessions lost the store and a firm, and gateways still reached it. The other finished its sessions in 4 s. Then every request got 503, naming sound firms, until 61 s after the cut.

**Cause.** Without the store it never learnt that its sessions were taken, and went on reporting them. Gateways believed only coordinators with sessions, so the sound one, once idle, stayed idle.

**Fix.** If no coordinator with sessions is fit, the idle, fit ones count too. An unfit one still counts, since a slow one that writes shows that the firms answer.

**Test.** `test_an_unfit_coordinator_alone_cannot_have_new_sessions_refused` failed without the fix. The tester's case went from 18 refusals to none.

**Cost.** By the code: if a model hangs while only unfit coordinators have sessions of its roster, and a fit one is idle, the firm is not named until that one has had a session of the roster for 2 s. It usually takes theirs at once, but not those of an earlier roster from a coordinator that is unfit only for the current one.

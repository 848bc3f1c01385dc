# OTHER-7: the status missed a gateway's expiring certificate

**Found by** the operator tester, a model.

**How it showed.** With an hour left on it, the status was green.

**Cause.** The report had only firms' and coordinators' certificates.

**Fix.** A gateway reports its own two. While one has under 14 days left it also notes that in the store, so every gateway reports it.

**Test.** `test_any_gateway_reports_anothers_expiring_certificate` in `tests/gateway/test_status.py`, which failed without the fix.

**Cost.** Another gateway's warning can outlast the renewal by ten minutes.

**Tried and dropped.** Nothing else was tried.

## The name

The case's script still showed the bug after that fix. A gateway's certificates went by its `name` setting, which is `gateway` unless it is set.
So the warning did not say which certificate to issue again, and a gateway with a good one hid the note of another with the same name.
They now go by both names, as in `gateway (east)`. `test_a_gateways_certificate_is_reported_by_its_name_though_gateways_share_theirs` failed without this, and the script says that the bug is gone.

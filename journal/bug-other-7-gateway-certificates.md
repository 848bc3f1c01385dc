# OTHER-7: the status missed a gateway's expiring certificate

**Found by** the operator tester, a model.

**How it showed.** With an hour left on it, the status was green.

**Cause.** The report had only firms' and coordinators' certificates.

**Fix.** A gateway reports its own two. While one has under 14 days left it also notes that in the store, so every gateway reports it.

**Test.** `test_any_gateway_reports_anothers_expiring_certificate` in `tests/gateway/test_status.py`, which failed without the fix.

**Cost.** Another gateway's warning can outlast the renewal by ten minutes.

**Tried and dropped.** Nothing else was tried.

# OTHER-44: the status missed one expiring certificate, and warned of a renewed one

**Found by** a model that followed the runbook under Prometheus.

**How it showed.** `enbanc status` exited with 0 while a store node's certificate had two days left. After a gateway's was renewed, other gateways warned of it for nine minutes.

**Cause.** Only the metrics read the store nodes' dates. A gateway's note in the store could only lapse.

**Fix.** The status reads those dates too, and a renewed gateway removes its note.

**Tests.** `tests/gateway/test_certificates.py`.

**Cost.** None.

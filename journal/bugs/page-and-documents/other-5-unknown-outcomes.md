# OTHER-5: the page called a success a failure

**Found by** the page tester, a model.

**How it showed.** With the answer lost, Start and Delete said "That did not go through", a reload said "did not send", and a retry could make a second draft. A new key was missing from the list. Copy blamed the server for a denied clipboard.

**Cause.** No answer was treated as a refusal, and the form did not know of a start from an earlier visit. The browser's error code 0 was read as an HTTP status.

**Fix.** A start is recorded for its form, and repeated under the same idempotency keys until the gateway settles it, across visits and reloads. Delete, Stop and Revoke repeat too, and say meanwhile that the outcome is unknown. A key cannot be made twice safely, so the page shows the list and explains.

**Tests.** tests/gateway/page/test_bad_links.py, and the clipboard in test_truth.py. The tests of these faults were seen to fail without the fix.

The repeating of starts was later taken out: see [bug-leak-new-repeated-start.md](leak-new-repeated-start.md).

**Cost.** A form cannot start another draft while its last start is unsettled, and a start that met an outage begins when the outage ends.

# LEAK-33: a reload forgot what she had approved

**Found by** a model that tried the page in Chromium.

**How it showed.** After a reload, or a visit to a draft, a contract that the firms had read was "text that you typed earlier and did not send". Discard and Hide no longer withdrew one that waited.

**Cause.** The tab stored the form, but `prefill.js` kept its approvals in memory, for one visit.

**Fix.** Approvals are stored beside their form, and go when it starts as a draft or is discarded. The page follows the session again on each visit.
Any new Hide now cancels the read at once. It used to wait for the preview, and missed a term that was only in her own words, though those are sent too.

**Tests.** `tests/gateway/page/test_approvals.py`, in Chromium. There was no script to rerun.

**Cost.** The tab stores the masked contract too. A Hide that changes nothing in the contract also needs a new approval.

**A reload between the press and its answer** lost the session's id, so the page could not cancel the read. Asking again would find the id, but would also send a contract that had not arrived.
The tab now stores an idempotency key first, and `GET /v1/prefills?key=` finds the session by it. After a reload or a lost answer the page asks each second, for ten minutes, and stops or erases what it finds.
`test_an_approval_whose_answer_a_reload_lost_can_be_discarded` shows it, and the next test a request that arrives late. Such a one may be read in the second before it is found.

**Signing out withdraws no approval,** as the manual says. A model checked that in Chromium, with a real gateway and a stand-in coordinator: the session still waited afterwards, with just the masked text that she had approved.
When she signed in again and approved the contract with one more Hide in that matter, the first session failed. With no matter, nothing links the two, as after a closed tab.
It was left so. A sign-out must end the key at once, offline and in closed tabs too, so a cancel from the page would work only some of the time.

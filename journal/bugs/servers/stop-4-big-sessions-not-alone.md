# Each coordinator ran a big session "alone" at the same server

**Found by** the core tester and the models tester, both models.

**How it showed.** Two coordinators with prompts of 3,500 tokens asked a server whose `open_tokens` was 6,000 to hold 7,002, and 2 of 4 sessions failed. With a Transformers model and four coordinators, the sessions pushed out each other's caches, and wrote under 200 tokens in 120 s.

**Cause.** A server gave each coordinator a fixed share and checked nothing. A session above that share ran "alone" by its own coordinator's books.

**Fix.** Two parts, one for safety and one for progress.

- `worker/pool.py` stands between the server and a model that has a budget. Before each call it drops the least recently used caches until the texts fit, and it splits a pass that does not. This holds whatever any coordinator sends, and however late, so nothing else needs an acknowledgement.
- The server leases room to each lane, which is one coordinator and roster (`wire/leases.py`, `worker/landlord.py`, `coordinator/placement/tenancy.py`). A lane whose next session does not fit claims room at every firm, with one ticket. The lowest ticket is first everywhere, and room that was granted but not used is taken back for a lower one, so firms cannot deadlock. Nobody passes a claim that does not fit, and turns end for it. A lane that starts a session takes a ticket above all that wait, so none starves; no clock is compared.

A session waits at its coordinator, in no server's mirror. So nobody owes it an answer, and no server looks silent or faulty for it.

**Test.** `tests/coordinator/test_room.py` (real servers, three coordinators), `tests/worker/test_pool.py` and `test_landlord.py`. With leases and the pool switched off, all ten tests of the first two files failed. Both of the testers' scripts pass: the four Transformers sessions took 20 s of processor time, where in turn they need 18.

**Cost.** Two new messages on a firm's link. A session that does not fit its lane's even share starts up to 50 ms and a round trip later. A big session now waits for every coordinator's sessions to end or give way. Two claims that cross can still open both sessions for a moment; the later then gives way, and some reading is wasted. Drafts are still counted as 64 tokens a session, though a tree can be larger.

**Tried and dropped.** The pool without leases kept the budget, but had the model read 58 times the text, since the sessions pushed each other out. Having the server hold back sessions that it has been sent was not built: the coordinator would take the missing answers for a fault.

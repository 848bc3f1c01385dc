# An evaluation failed at one bad server although its twin was sound

**Found by** the core tester, a model, as a lead. It was then shown with real links and scripted servers.

**How it showed.** A passage went to a random server. If that one refused or failed, the firm had. If its model hung, the passage waited for 300 s.

**Cause.** The first answer stood for the firm, and a heartbeat passed for work.

**Fix.** Servers that are answering their sessions are preferred. After a refusal, or 5 s without an answer, the next is asked. A firm refuses when all its live servers have. One server that says `"never"` still bars the firm, at the gateway.

**Test.** `tests/coordinator/test_evaluations.py` fails without the fix.

**Cost.** A slow server's passage may be read by its twin too. With a hung server that has no sessions, each passage that goes there first takes 5 s longer.

# STOP-19: two tabs of alternatives hung the site

**Found by** the page tester, a model.

**How it showed.** With six drafts streaming, Stop did nothing and a third tab did not load.

**Cause.** A browser has six HTTP/1.1 connections to a site, and each stream holds one.

**Fix.** A stream needs one of three Web Locks, which all tabs share. A draft that gets none reads its session twice a second, and takes a stream when one comes free. Streaming only in the visible tab would have failed with two windows.

**Tests.** `test_many_open_drafts_leave_the_browser_its_connections` in tests/gateway/page/test_bad_links.py. The tests of these faults were seen to fail without the fix.

**Cost.** Further drafts arrive in half-second steps. So do all drafts over plain HTTP to another machine, where browsers offer no locks.

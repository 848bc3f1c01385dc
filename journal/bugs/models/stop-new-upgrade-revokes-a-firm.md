# An upgrade step revoked a serving firm

**Found by** the operator tester, a model.

**How it showed.** A firm's first kit had been revoked, and it had joined with a second. Step 7 revoked both, and new sessions got 503.

**Cause.** The step said to revoke the name again, and a name covers every grant.

**Fix.** The step says to give the old grant.

**Test.** None, since only the instructions changed. The tester's run that gave the grant passed.

**Cost.** None.

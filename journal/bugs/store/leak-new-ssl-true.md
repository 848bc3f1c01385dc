# Asking for TLS turned the check of the server off

**Found by** a tester of backups and databases, a model.

**How it showed.** A stranger's certificate was refused for a plain address, and accepted with `ssl=true`, `requiressl=1` or `PGREQUIRESSL=1`.

**Cause.** These became `sslmode=require`, which then counted as the operator's own choice of a weaker mode.

**Fix.** They mean `require` only where the default is `prefer`: on loopback.

**Test.** `test_a_server_that_may_be_elsewhere_must_prove_who_it_is` in `tests/store/test_ordinary.py`, which failed without the fix.

**Cost.** An address that used them must name its authority, or say `sslmode=require`.

**Tried and dropped.** Nothing else was tried.

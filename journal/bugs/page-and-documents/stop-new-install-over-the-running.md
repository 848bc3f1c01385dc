# The manual installed an upgrade over the serving release

**Found by** the operator tester, a model.

**How it showed.** The old gateway served the new page and refused its requests. No old command was left to revoke a certificate with.

**Cause.** The page on deployment reused the first install's `pip` line, though the changelog says to install beside the old.

**Fix.** It installs into a new folder, and points each unit there just before its restart.

**Test.** None, since only the instructions changed. The lines for systemd have not been run under systemd.

**Cost.** The disk space of a second copy.

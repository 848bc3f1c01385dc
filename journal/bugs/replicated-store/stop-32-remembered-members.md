# STOP-32: remembered members overruled the right address

**Found by** a model, which moved a real store away and back. Clients then never tried the address that they were given.

**Cause.** The remembered nodes replaced the configured ones.

**Fix.** The configured ones are tried once no remembered one answers. Trying both at once was dropped on paper: another store may now be at the old address.

**Test.** `test_an_address_is_used_when_the_members_remembered_for_it_are_gone` fails at 988ffa1c.

**Cost.** Such a client starts 3 s later. One whose address is outdated can reach another store there, under the same authority, while its own is down.

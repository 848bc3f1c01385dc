# Migrations, and an ordinary PostgreSQL

## Copies follow the migrations

Backups listed their tables and columns by hand, so a new column would have been dropped by a restore without
any error. They now run the migrations on an empty SQLite database in memory and read the layout from it (`1a0073d`).
Asking the real database would have needed one catalogue query for each dialect.

The released commands also migrated whatever they opened. Restoring an old backup would have rewritten it, and a backup
taken with the new program would have upgraded a live store under its old nodes. Now a backup is made at its store's own
version, and a restore migrates a temporary copy. Copying old rows straight into the new schema would need no
temporary file, but would skip any step that changes data.

The upgrade test has the released code write its data, from `git archive`. A committed fixture would be quicker,
but could not hold a replicated store, and its open sessions would need committed models.

## Which servers to refuse (`3b3ae44`)

| Setting | Decision | Why |
| --- | --- | --- |
| `fsync`, `full_page_writes` off | Refused, on every new connection | A client cannot make up for them |
| `synchronous_commit` off | Overridden, and read back | Any role may set it for itself |
| Only asynchronous standbys | A warning, and a table in the manual | After a correct failover of two servers, the new primary has no synchronous standby either, so refusing would turn the failover into an outage. A client also cannot tell a read replica from a standby that will be promoted |

The driver stays asyncpg. psycopg would bring libpq itself, but the rules that make a visible row durable are
written and tested against asyncpg. The cost is two gaps, which the manual states: no channel binding, and no `\:` in
a password file. A test found the second.

`postgres://` already meant the replicated store. An address with that scheme is ordinary if it names a user or a
database, which the replicated store's never does. Deciding by the presence of `identity=` would have turned a forgotten
parameter into a failed login in place of the advice that it gets today.

## Settings that the driver passes over

5b9b6e0 corrected the URI and left the environment to asyncpg, so `PGSSLROOTCERT=system` connected with no check at all. Mending
each variable would have left the service file, and `?port=`, which asyncpg drops when the URI names a host. `libpq.py` now gathers all three
sources and knows every name, and the driver gets only the result. A name that a later libpq adds is refused in a URI or a service
file. As a variable it goes unseen, because the environment holds other programs' `PG...` names too.

## Unknown outcomes (`e66179e`)

A 503 promised that nothing had happened, and a write that was waiting for a standby broke the promise. Tracking
whether each statement had left the process would give the fewest unknowns. The rule chosen is coarser and cannot be
got wrong by a new route: any request but a read that has passed its key check, and that the store then fails, gets 504.
With both standbys frozen for 50 s, a keyed submit got 504 after 30 s, existed afterwards, and a retry returned it.
One sent during the outage got 503 and never existed.

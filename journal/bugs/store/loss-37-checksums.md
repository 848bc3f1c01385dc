# LOSS-37: a blank page of SQLite changed committed tokens

A model that was testing 0.4.0 found it.

**How it showed.** A blank last overflow page changed 254 tokens, or filled a precedent with NULs. The value was served, called whole and backed up.

**Cause.** SQLite's checksum was the value's length, and only four tables had one.

**Fix.** Schema 8 stores a checksum beside each text and blob of content: CRC-32 on SQLite, SHA-256 on PostgreSQL. The database makes it, and `checksums.checked` raises inside any statement that reads a value which differs. The migration gives no valid checksum to a value that already ends in 3,000 zeros, if no sound one can. Tokens and users' texts can end so by right, so a page of them that went blank before the upgrade stays unseen.

**Test.** tests/store/test_every_page.py blanks each page of a seeded store in turn, on both databases. It also showed that `store check` missed a blank page in most of PostgreSQL's indexes, so that now reads them all. tests/store/test_damaged_stores.py flips bits.

**The case.** One script finds its page by the value's last bytes, and the row now ends in four more. A copy that allows for those passes.

**Cost.** The migration rewrites those tables once. A value takes 4 or 32 bytes more, and on SQLite a second update of its row. Other programs can no longer change these values in a SQLite store, since they lack the function. Speed was not measured.

**Ids, numbers and labels.** On SQLite these now share a checksum in each row of 22 tables. A write adds only its own difference to it, so it blesses no damage. Reads of sessions, users, keys and any checked value test it, as do retention, backups and the check, which also holds each index against its table. tests/store/test_flipped_fields.py has a sample. One run changed each such column that had a value. It showed two unchecked reads, and rows that stayed under a changed key, which were then fixed.
An append takes 47 µs of the writer's time, where it took 24 (one run each, on a busy machine). The migration rewrites those tables once more.

**PostgreSQL without checksums of pages** gets the same checksum of each row, from a BEFORE trigger. Any other server leaves that column NULL. `test_a_bit_that_flips_in_a_label_is_seen_on_any_postgres` flips bits in its files.
The first try made things worse: beside such a trigger, every update makes all generated columns anew, so a changed date blessed a damaged precedent. On those servers triggers now make the values' checksums too.
An append took 76 µs where it took 50 (medians of one run each, on a busy machine). `hash_record` needs PostgreSQL 14.

[Such a server is now refused](../../page-checksums.md), and that code and its tests are gone.

**Still open then.**

- On such a server, nothing holds an index against its table. `amcheck` would need an administrator. A store that is dumped from a server with checksums of pages into one without gets no triggers.
- Timings, usage that is not yet summed, and the lists of expiries, undeletions and erasures have no checksum. Nor have a session's references to its Hides and chunks. A changed reference to Hides is named as a loss, which no repair mends.
- A row that a read passes over for its changed column, such as a key that now seems expired, shows only in the next check.

**Checksums of SQLite's pages** were tried, with APSW's `cksumvfs`. One bit then takes every row of its page. And after one write by an ordinary SQLite, such as 0.4.0's, the file could no longer be read.

**What failed.** A new column of the inventory was first named `digest`. It captured that name in the proof of an idempotency key, and an existing test caught the second session.

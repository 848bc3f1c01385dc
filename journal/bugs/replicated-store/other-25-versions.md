# OTHER-25: the recommended versions gave no archive

**Found by** a model that tested 988ffa1c with conda-forge's PostgreSQL 18.

**How it showed.** The store served, and its archive failed for ever.

**Cause.** Each pgBackRest knows a fixed list of PostgreSQL's versions, and the node took the newest PostgreSQL.

**Fix.** A new database gets only a version that the installed pgBackRest can archive. If there is none, or the existing database's is too new, the node refuses to start and names the version that it needs. A PostgreSQL after 18 is held to 18's need.

**Test.** `test_a_postgres_that_is_too_new_for_pgbackrest_is_refused`.

**Cost.** Such a store must upgrade pgBackRest before enbanc.

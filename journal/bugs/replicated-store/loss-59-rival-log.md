# LOSS-59: a node kept a rival timeline's log in its archive

**Found by** a model that attacked the fixes for LOSS-55 and 56 on real nodes.

**How it showed.** A disk returned after old disks had begun a timeline of the same number. A restore from that node's archive then failed, while the status was clean. The other two archives restored.

**Cause.** The archive kept the abandoned timeline's log, under names that the new one uses too. By the code, the other nodes could also fetch those files, and an abandoned timeline with a higher number would have been the one restored.

**Fix.** `rivals.is_rival` compares an archive's histories with the store's. A node does so whenever its database or timeline has changed, moves a rival archive into `postgres.damaged`, and fetches a new one. No node fetches from a rival, and a restore refuses a folder whose archive is a rival of its database.

Moving the archive together with a database that is "ahead" was rejected on paper. It misses a node whose database is lost, and the time before the move.

**Tests.** tests/replica/test_twin_archive.py. No test shows the refusal to fetch.

**Cost.** A survey reads each other node's newest history. A history with a rotten digit looks like a rival's, so that archive is set aside too, and takes room until it expires.

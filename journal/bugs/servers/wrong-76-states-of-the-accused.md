# WRONG-76: twins took a convicted server's states again

**Found** by a model that froze one coordinator while another found a dispute. A draft that began after the hearing committed wrong tokens from a sound server's cache.

**Cause.** A server keeps a frozen coordinator's sessions for 30 s. Those still named the accused as their source, so its twins dropped their states and asked it for them afresh.

**Fix.** On hearing of a dispute, a server takes nothing from that twin for a minute, and drops its waiting parcels. By then every coordinator has heard of the dispute or lost its link. The case then gave 0 of 9.

**Test.** `test_nothing_is_taken_from_an_accused_twin_or_one_that_has_not_heard`.

**Cost.** For that minute, the texts of a server that was acquitted are read twice.

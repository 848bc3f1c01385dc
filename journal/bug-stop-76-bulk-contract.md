# STOP-76: a bulk contract starves behind later, shorter bulk work

**Found by** a model that attacked the fix for STOP-66 on a real cluster.

**How it showed.** With no lawyer present, a bulk contract of 17,000 tokens stood first in line for all 66 s that were watched, while dozens of later lines ended.

**Cause,** from reading. Since STOP-66's fix, a bulk waiter makes nobody give way, not even bulk work that borrows its room.

**Open:** no fix has been tried. STOP-66's fix stays, since without it lawyers wait for bulk work.

**Test.** `test_short_bulk_work_that_never_stops_coming_does_not_starve_a_bulk_contract` is expected to fail.

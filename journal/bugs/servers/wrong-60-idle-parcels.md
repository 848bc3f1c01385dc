# WRONG-60: states left for a twin before their probe

**Found by** a model that attacked WRONG-35's fix.

**How it showed.** A server went wrong while idle and exited, but its twin had taken its states, and committed wrong tokens in 3 of 4 runs.

**Cause.** Parcels were held back during passes, and not during the work between them.

**Fix.** They are held until that work's probe has ended too.

**Test.** `test_a_parcel_that_was_packed_while_idle_leaves_only_after_its_probe`.

**Cost.** Such a parcel leaves one probe later.

# A rewind spread a wrong bit of `pg_xact`

**Found by** a tester of the store's fixes, a model.

**How it showed.** One bit flipped on a new primary, the former one was rewound to it, and the power failed as that opened. Two disks were damaged, so nothing was elected.

**Cause.** `pg_rewind` copies all of `pg_xact`. A copy's was checked before use, and a rewind's only after the node counted it as its own again.

**Fix.** A rewind gets the same check against its source's log, before it counts as finished. If that fails, the database stays given up, which is no lost disk, and the node copies one.

**Test.** `test_a_rewind_does_not_take_over_a_wrong_outcome` failed without it.

**Cost.** A rewind reads the primary's log since its last check. If that reading is interrupted, a copy follows.

It [missed a source that sealed again meanwhile](stop-new-later-seal-unchecked.md).

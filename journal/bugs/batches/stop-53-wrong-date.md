# STOP-53: a wrong date cancelled a batch

**Found.** A tester (a model) put a gateway's clock a day ahead for 4 s, under a batch whose key had 12 hours left.

**Cause.** One comparison of the key's expiry with the date stopped the batch for good.

**Fix.** A key that has expired only by the date holds new lines back. The batch stops once the minutes of service agree, or the key is revoked or gone.

**Tests.** `test_a_wrong_date_does_not_stop_a_batch_but_its_keys_end_does`. The tester's script was rerun with `claims = {}` added, which sign-in now requires.

**Cost.** After downtime, lines that had started may run on for as long past their key's expiry.

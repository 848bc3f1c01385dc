# A step of the store's clock let a repeated release take back a later Hide

**Found by.** a tester of the masking fixes, a model.

**How it showed.** A release failed, she hid the term, PostgreSQL's clock went back ten minutes, and the client's repeat sent the term.

**Cause.** A stamp in the future counts as an earlier Hide, so that a Hide made under a fast clock can still be released. For a first attempt that is safe. A repeat cannot know whether that Hide came after its first attempt.

**Fix.** A repeat takes back no Hide whose stamp is in the future.

**Left open.** If the clock steps forward, the gateway that saw the first attempt converts its time with the new difference, and so dates it after the Hide. The first attempt may never have reached the store, so the old difference is not known. A repeat at any other gateway takes back nothing.

**Test.** `test_a_repeat_spares_a_later_hide_when_the_stores_clock_steps`. Both backward cases failed without the fix, and the forward one at the same gateway is an expected failure.

**Cost.** After the clock has gone back, a repeated release may leave a term hidden.

**Tried and failed.** Having the same gateway's repeat take back nothing would close it, but then no release would hold through a failover of the store. Not built.

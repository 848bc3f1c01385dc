# A step of the store's clock let a repeated release take back a later Hide

**Found by.** a tester of the masking fixes, a model.

**How it showed.** A release failed, she hid the term, PostgreSQL's clock went back ten minutes, and the client's repeat sent the term.

**Cause.** A stamp in the future counts as an earlier Hide, so that a Hide made under a fast clock can still be released. For a first attempt that is safe. A repeat cannot know whether that Hide came after its first attempt.

**Fix.** A repeat takes back no Hide whose stamp is in the future.

**A step forward.** The gateway that saw the first attempt converted its time with the new difference between the clocks, and so dated it after the Hide. So did a request that only waited through the step, as in a failover. A gateway now reads the difference every second, a request keeps the one that was known when it came, and the smaller of that and the present one dates it (`gateway/masking/clock.py`).

**Test.** `test_a_repeat_spares_a_later_hide_when_the_stores_clock_steps`. Both backward cases failed without the first fix. The forward one at the same gateway, and `test_a_waiting_release_spares_a_later_hide_when_the_stores_clock_steps`, failed without the second.

**Cost.** One small read a second for each gateway. After the clock has gone back, a repeated release may leave a term hidden. So may a release that comes within a second after a step forward. A gateway reads the clock before it listens: at first it did not, and `test_a_gateways_first_release_holds_though_the_stores_clock_answers_slowly` failed.

**Considered and not built.** Having the same gateway's repeat take back nothing: then no release would hold through a failover of the store.

**A changed test.** `test_a_gateways_wrong_clock_does_not_put_a_hide_before_a_release` stood for two gateways by turning one clock back and forth, which is now seen as steps. Each of its gateways now has a clock of its own. Its assertions are the same.

**A step back while a release waits.** A tester, a model, showed that a first attempt took a Hide that came while it waited for an old one, since the step had put its stamp in the future. The future now begins after the later of the two clocks, before and after the step. The backward case of `test_a_waiting_release_spares_a_later_hide_when_the_stores_clock_steps` failed without that.

**Still open.** A step back before the Hide that is corrected before the release resumes leaves no trace at the waiting gateway. That tester saw it once, and `test_a_waiting_release_spares_a_hide_that_was_made_while_the_clock_was_slow` is an expected failure. Only an order that needs no clock would mend it, and a request that has not reached the store has none.

**A cost of reading the clock first.** A tester, a model, cut the store off at that very query. The gateway then took 15 s to listen, or to heed SIGTERM.

# STOP-80: a firm's outage during a reading lengthened that contract's turn

**Found by** a model that read the fix for STOP-48. It was shown in the engine, and not on real processes.

**How it showed.** A turn lasts twice as long as its reading. After an outage of ten minutes during one, the next waiter would have stood for twenty more.

**Cause.** The reading's time was all the time from admission to the first token.

**Fix.** Time in which a firm is silent is left out.

**Test.** `test_a_firms_outage_during_a_reading_does_not_lengthen_the_turn`.

**Cost.** None is known.

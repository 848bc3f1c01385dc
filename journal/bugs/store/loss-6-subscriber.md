# LOSS-6 again: a subscriber acknowledged in a standby's place, and a new one stopped everybody

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** Under `*`, with the standby away, a logical subscriber acknowledged commits, and promoting the standby lost them. With no standby at all, a new subscriber's first copy stopped the service for 55 s.

**Cause.** The first fix left subscribers out of the count although `*` matches them, and knew them only by a slot, which a first copy does not hold.

**Fix.** A subscriber is known by its connection to a database. Every sender that the setting matches must be waited for, if there is a standby.

**Test.** The two tests on subscribers in `tests/store/test_standbys.py`. The second failed without the fix; the first uses a new argument, and the tester's script showed its fault.

**Cost.** `*` beside a subscriber is refused. Naming the standbys mends that.

**Tried and dropped.** Nothing else was tried.

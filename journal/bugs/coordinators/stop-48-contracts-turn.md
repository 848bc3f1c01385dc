# STOP-48: a contract waited for another's whole output

**Found** by a model that read the code while mending STOP-43. Where two contracts did not fit together, one stood until the other had ended, even in mid-text.

**Cause.** A turn was over only once the text had doubled, which a contract never does.

**Fix.** A turn also runs out after 30 s of writing, or twice the time that its reading took. While a lawyer awaits room, a coordinator calls time on its longest such session, and on one more every 2 s until that lets the waiter in. It then rests for 30 s.

**Tests.** `test_a_contract_that_loses_its_room_in_mid_text_writes_again_within_a_minute`, and the four after it. On real processes, two contracts of 30,000 tokens changed places 11 times, and neither paused for over 32 s.

**What failed.** With no rest, a session that had given way at once pushed out the next, so one waiter unseated everybody.

**Cost.** A contract under way can now pause for one that came later. If no cache keeps its text meanwhile, up to a third of the time goes to reading it again. A wait is one turn for each waiter ahead, so it still grows with their number.

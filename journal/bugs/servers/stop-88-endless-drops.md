# STOP-88: a server that kept failing its probes kept long texts from starting

**Found** by a tester, a model, that attacked [WRONG-80's fix](../coordinators/wrong-80-scores-from-a-twins-states.md). One of two linked servers failed 8 s after each start. The sound one began a contract of 28 s again at each failure, and gave no token in 150 s.

**Cause.** At each doubt a server dropped all its states if it had ever taken any.

**Fix.** It drops them only if it has taken some since it last did. A twin that is shunned anew after a spell has ended is shunned twice as long, so a slower cycle of failures cannot do the same. In the tester's script the text was then read again only once.

**Test.** `test_a_twin_that_keeps_failing_cannot_keep_a_text_from_being_read`, which failed without the fix. The slower cycle was not run on real processes.

**Cost.** After a twin's second spell its texts are read twice for two minutes, then four, until the shunning server restarts.

**Limit.** A model that read the change saw that the count of spells lasts as long as the process, so a tenth spell shuns a mended twin for hours. Its texts are then read twice. That was not run. It was later [run and mended](../../lasting-disputes.md).

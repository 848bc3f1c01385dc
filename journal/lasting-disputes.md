# A dispute binds until it is settled (WRONG-94, STOP-94, OTHER-64)

A model that tested the release found these three.

## A restore ended a dispute (WRONG-94)

**Problem.** A server went wrong on long texts, and a dispute put it and its twin out. The store was then restored from a backup that predated the dispute. The faulty process, which still ran, was seated: 6 of 6 drafts were wrong, and nothing warned. With the twin running, 1 of 7 runs had wrong text.

**Cause.** A firm's servers held a dispute only until the store had it. From then on the store's copy was the only one.

**Rule.** They hold it, in memory and on disk, until a coordinator has read in the store that it is *settled*. They name it in every hello. A coordinator that finds it neither open nor settled in the store saves it again. The message `Settled` replaces `Recorded`. It asks for the dispute's own record, since [the server's tenure was not enough](check-models.md#fixed).

A restored store may also not know the faulty process, and trust makes only known ones restart. So a hello says whether the process has ever been seated, and one that has is entered in its server's tenure.

| Option | Why not |
| --- | --- |
| The process says that it was accused, and is told to restart | Its successor on the same machine is seated with no word from the operator. The same goes for a twin that was stopped |
| Only the accused holds the dispute | It may have been frozen when the dispute was announced. It also needs two rules where one does |
| Forget the dispute once the server is seated again | A coordinator that has not heard of it yet can seat the server |

**Wrong guess.** I first took "has been seated" from the hello alone. With the store replaced under a running coordinator there is no new hello, and the test then showed the faulty process seated after trust. The coordinator now notes it too.

**Cost.** While a dispute is open, each of that firm's servers is reminded of it four times a second.

**Limits.** A restore still ends a dispute if no server that heard of it returns with its disk. If the restored store lacks the accused process, and the operator trusts its server while it is disconnected, it is seated without a restart.

**Tests.** `test_a_dispute_outlives_a_restore_of_the_store`. `test_a_dispute_outlives_coordinators_that_die_in_an_outage` used to wait for the servers to forget the dispute. It now asserts that they keep it, and that they forget just the one that is settled. Its faults and its check that nobody is seated are as before.

## A convicted server pinned a new model's probes (STOP-94)

**Problem.** The first probes that a firm shows for a model in a roster bind all its servers for good. At a roll-out, a server that a hearing had convicted came first. Its sound twins were refused, and drafts got 503 even after it had restarted.

**Rule.** A server that is in dispute, in doubt or spent pins nothing. It is still compared, which writes nothing.

**Limit.** A faulty server that nobody has accused yet can still come first.

**Test.** `test_a_barred_server_pins_no_probes_of_a_new_model`.

## A mended twin was shunned for ever longer (OTHER-64)

**Problem.** Each spell in which a server takes no states from a twin [was twice the last](bugs/servers/stop-88-endless-drops.md), for the life of the process. Two faults with sound service between them gave 63 s and then over 90 s.

**Rule.** The doubling exists so that a text which takes longer than a spell is read in the end. So a spell doubles only if a session that was open when the last one began is still open. Otherwise it is a minute again.

A decay by time was the other option. Any fixed time is shorter than some text's reading, and would bring STOP-88 back for that text.

**Test.** `test_a_twin_that_keeps_failing_cannot_keep_a_text_from_being_read` now holds one session open through three spells, and then another.

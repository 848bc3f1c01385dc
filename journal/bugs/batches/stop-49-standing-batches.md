# STOP-49: a batch stood for good

**Found.** A tester (a model) found three ways: a gateway's restart behind a long queue, the removal of a silent firm, and a masked line on a gateway without the model for names.

**Cause.** The count of waiting sessions was renewed only while the runner remembered a started line, and it counted sessions on rosters that nobody served. A line that got 503 was tried for ever, and its error dropped.

**Fix.** Each turn counts the waiters in the store, on the current roster and on served ones. A runner that cannot mask leaves such lines, and any that may rely on them, runs the rest, and then gives the batch up to other gateways. A damaged session holds up only its own line. The reasons are saved with the counts, and shown as `errors`. Failing the masked line was rejected, since the fault passes.

**Tests.** `test_a_new_gateway_that_finds_a_long_queue_goes_on` and the three after it.

**Cost.** Plain lines may run before an earlier masked one. Sessions that were queued on a removed firm's roster still wait until that is retired, and the batch says so.

# WRONG-35: a server that went wrong was never probed again

**Found** by two models that tested suspected weaknesses and the runbook. A lone server that went wrong on every text gave 40 of 40 drafts wrong tokens. A twin that had been caught was seated again by `--trust`, since `worker check` tests a new process.

**Cause.** Probes were scored only at loading. None of a coordinator's first 99 sessions was checked. Nothing tested an accused process.

**Fix.**

- After any work on the models' thread, each model that was used scores a three-token probe from an empty cache. If that differs from its first, the work's result is dropped and the process exits. All probes are repeated every 10 s.
- Checked sessions begin with the 20th, at the usual rate. With under 16 open, all short ones are compared.
- A server that stays in dispute drops its sessions' state, and is [seated again only in a new process](../coordinators/wrong-61-retrials.md).

The case then gave 0 of 40 wrong drafts, with one server and with two.

The probe has since moved into [the next pass's batch](../../protocol-5.md#late-probes).

**Tests.** `test_a_lone_server_that_goes_wrong_ends_and_its_last_lists_decide_no_token` and `test_an_accused_process_is_never_seated_again`. The runbook's case waits for a dispute, which its fault no longer lives to cause, so it was rerun with a fault that spares the probes.

**Cost.** One more call of the model for each pass. Where a pass is bound by reading the weights, as for a lone session, that about doubles it, and it abandons the Transformers back end's look-ahead. Injected delays do not charge for the call, so benchmarks with stand-ins understate it.

With [the digests](../models/wrong-36-state-digests.md), a pass of SmolLM2-135M-Instruct took these milliseconds of processor time on one thread. Each is the median of 25 passes, in two turns on a busy machine.

| Sessions, and tokens of each | At 988ffa1c | Now |
| --- | --- | --- |
| 1 of 100 | 27, 29 | 57, 57 |
| 1 of 1,500 | 32, 38 | 76, 77 |
| 16 of 100 | 58, 59 | 117, 128 |

**Rejected.** A probe inside the pass's own batch would be nearly free. But a back end may compute a batch in any order, so a fault that began amid the pass could miss the probe and spoil the rest.

**Tried first.** A retrial compared the accused process with a second one at the disputed position. It was missed if the coordinator died before its summons or the server was away, and it cleared a process that was wrong only in batches.

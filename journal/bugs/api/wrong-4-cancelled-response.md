# WRONG-4: a cancelled response looked complete to Vercel's AI SDK

**Found by** the clients tester, a model.

**How it showed.** Half a sentence came back with `finishReason: "stop"`. For a failed response the SDK said "Invalid JSON response".

**Cause.** A cancelled response said so only in `status`, which that SDK does not read, and an error lacked fields that it needs.

**Fix.** Every early end has a whole `error`, and a stream's last event also has `incomplete_details.reason`. A request that waits for its whole answer gets 410, as on the other routes.

**Test.** `tests/gateway/test_early_ends.py`, which failed without the fix.

**Cost.** A program that read `status` from such a request now gets an exception.

**Tried and dropped.** With that reason on a retrieved response too, the `openai` client's strict validation refuses it. The reasons that it knows would be untrue.

# A repeated release undid a Hide that came between its attempts

**Found by** the model that mended LEAK-7, from reading.

**How it showed.** A request that released a term got 504 and was never saved. She hid the term again. The client's repeat then sent it to the firms, and the matter released it.

**Cause.** A release takes back the Hides that came before its request, and the repeat counted as a new request.

**Fix.** A gateway remembers when a request with a release and an idempotency key first came, until it succeeds or is refused for good (`Attempts` in `gateway/idempotency.py`). A repeat takes that time.

**Test.** `test_a_repeated_release_does_not_undo_a_hide_that_came_between` in `tests/gateway/test_refusals_in_outages.py`, which failed without the fix.

**Cost.** A gateway keeps up to 20,000 such times in memory.

**At another gateway.** That memory fails if the repeat goes elsewhere, or to a gateway that has restarted. Only the client knows of the first attempt, so it now says so: `Request-Age` has the milliseconds since then, on any route. An age needs no agreement between clocks. The Python client sends it, also when a program starts again with the key of a start that gave up. OpenAI's clients repeat by themselves and send only a count, so their repeats take back no Hide. The page repeats nothing: each press is a new choice, held to the preview that she read. `test_the_clients_repeat_at_another_gateway_takes_back_only_earlier_hides` and `test_a_repeat_by_openais_client_takes_back_no_hide` failed without this.

It costs a header, and a release that an OpenAI client retried must be sent again.

**Left open.** A program that sends no age, or a new `Client` that is given an old key. That case of the first test is an expected failure. Take two histories: a release that reaches no store, a Hide, and the repeat; or the Hide and then a first release. The second gateway gets the same bytes and reads the same store in both, and the released manual promises that the second releases.

**Tried and dropped.** Nothing else was built. Requiring a release to name the Hides that it takes back would close that case, but every existing program's releases would stop working.

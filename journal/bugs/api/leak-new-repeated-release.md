# A repeated release undid a Hide that came between its attempts

**Found by** the model that mended LEAK-7, from reading.

**How it showed.** A request that released a term got 504 and was never saved. She hid the term again. The client's repeat then sent it to the firms, and the matter released it.

**Cause.** A release takes back the Hides that came before its request, and the repeat counted as a new request.

**Fix.** A gateway remembers when a request with a release and an idempotency key first came, until it succeeds or is refused for good (`Attempts` in `gateway/idempotency.py`). A repeat takes that time.

**Test.** `test_a_repeated_release_does_not_undo_a_hide_that_came_between` in `tests/gateway/test_refusals_in_outages.py`, which failed without the fix.

**Cost.** A gateway keeps up to 20,000 such times in memory.

**At another gateway.** That memory fails if the repeat goes elsewhere, or to a gateway that has restarted. Only the client knows of the first attempt, so it says that it repeats one: `Retry-Count`, on any route. The Python client sends it, also when a program starts again with the key of a start that gave up, and OpenAI's clients have a header like it. Such a repeat takes back no Hide, unless this gateway saw its first attempt. The page repeats nothing: each press is a new choice, held to the preview that she read. `test_the_clients_repeat_at_another_gateway_takes_back_no_hide` and `test_a_repeat_by_openais_client_takes_back_no_hide` show it.

It costs a header, and a release that was repeated elsewhere must be sent again.

**Left open.** A program that sends no count, or a new `Client` that is given an old key. That case of the first test is an expected failure. Take two histories: a release that reaches no store, a Hide, and the repeat; or the Hide and then a first release. The second gateway gets the same bytes and reads the same store in both, and the released manual promises that the second releases. So no gateway can answer both rightly. A note of each attempt in the store would not close it, since the first attempt may reach no store, or no gateway. Counting every keyed request without the header as a repeat would stop all releases by 0.2.0's client, and leave those without a key as they are.

**Tried and dropped.** The header first gave the milliseconds since the first attempt. A tester, a model, stalled the second gateway for 1.5 s, which moved that attempt later by as much, past her Hide. The test that expected an earlier Hide to be taken back at another gateway now expects that only at the same one. The client's time of day would trade the fault for that of a wrong clock. Requiring a release to name the Hides that it takes back would close that case, but every existing program's releases would stop working.

A later tester, a model, showed that while the first listed gateway refused connections, every new client's release counted as a repeat, and did nothing. Leaving such attempts uncounted was tried and undone: the earlier tester's script then showed the repeat taking back a Hide that she had made between the attempts, 3 times of 3. `test_an_attempt_that_reached_nobody_is_counted_too` holds that.

**Dating the first attempt: tried and undone.** Before it repeated a release, the client read the store's clock, subtracted the first attempt's age, and sent the result in a header (ad49ba3). That made a new client's release hold while its first gateway was down. A tester, a model, then showed two leaks that it caused. A second run of a job, with the same key, brought a later date to a gateway that had seen the key. And a step of the store's clock by 2 s moved the date past her Hide. The first could be mended and the second could not. The old bug only leaves a term hidden, so the commit is reverted, with its tests. `test_a_new_clients_release_holds_while_its_first_gateway_is_down` is an expected failure again.

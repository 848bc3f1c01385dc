# Are the changed fault tests as strict?

A model that wrote none of them compared each with e57d2b1's, at 1d19a4b. `tests/independent`, `tests/simulation` and `test_late_writes.py` had not changed.

| Tests | Verdict |
| --- | --- |
| `test_blame`, `test_homes`, `promises/test_text` | Stricter: expected failures now pass, and the whole text is compared |
| `test_drains` | As strict. The longer outputs keep sessions open through the new 14 s pass. The added pass only applies the batch that precedes `MayLeave` on the link |
| `test_leaving` | Weaker: nothing held a server that stands in if no coordinator speaks, and the code had lost that too. [Both are back](server-states.md#what-a-check-found) |
| `test_held_up_releases`, and the releases in `test_refusals_in_outages` | Weaker twice. They no longer checked that the spared Hide stayed for later requests, and none let a Hide land between a gateway's reading and its write. Both are back, and pass. The tests of clocks and retry headers went with those mechanisms |
| `test_a_refused_session_is_erased_though_its_gateway_stops` | An expected failure that was deleted and not mended. The promise was withdrawn: a session that got 504 may stay |
| `test_offers` | Slightly weaker: it now also checks that a gateway is told no tokenizer |
| `test_audits`, `test_holdings`, `test_pool`, `test_pulse` | The same checks under new names or defaults |

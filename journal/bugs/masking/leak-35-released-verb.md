# LEAK-35: releasing a swallowed verb sent the client's name

**Found by** a tester (a model), on the page.

**How it showed.** She released the chip "Ban Quillon" to get her verb back. "Quillon" went out, though Quillon Widgets Ltd was masked above.

**Cause.** A release freed its own short forms unless they were masked *alone* in that prompt.

**Fix.** It also spares each one that stands for any other name of the text, its matter or its sources. The page had dropped a release unless all its words were sent, so the click would then have done nothing. It now keeps one while her text has those words.

**Tests.** `test_releasing_a_swallowed_verb_does_not_send_the_name`, and in a browser `test_a_chip_with_a_verb_in_it_releases_only_the_verb`.

**Cost.** Releasing Ida Marlowe beside Tom Marlowe takes two clicks.

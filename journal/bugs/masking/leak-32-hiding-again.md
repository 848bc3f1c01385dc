# LEAK-32: a release that could not be undone, and one that undid too much

**Found by** testers (models): the first with a script, and the second by reading.

**How it showed.** A released link of over 200 characters got 400 as a Hide. And a program that sent a fixed `release` list through the Python client undid a Hide that she had made on the page.

**Cause.** The two lists had different limits. The client fetched `seen` at every call, and so claimed that its caller had seen every Hide.

**Fix.** Both lists take 1,000 characters a term. The client sends only the `seen` that it is given. Fetching it once for each `Client` was considered, but a script that starts every night would still undo the day's Hides.

**Tests.** `test_whatever_she_can_release_she_can_hide_again` and `test_a_programs_fixed_list_of_releases_spares_a_hide_made_on_the_page`.

**Cost.** A Python program must send `seen` to take back a Hide, as any other must.

# LEAK-55: an approval was called unsent, or outlived her choices

**Found by** a model that tried LEAK-33's fix in Chromium. An approved contract was "not sent", and a firm read a word that a matter, filled in afterwards, hid.

**Cause.** The words were set only when the form opened, an empty contract dropped the approval's record, and an approval depended on neither the matter nor her own words.

**Fix.** The words follow the record, which an empty contract no longer drops. Changing the matter, or erasing words that were sent, cancels a read that has not ended.

**Tests.** The last two in `tests/gateway/page/test_after_approval.py`.

**Cost.** Such a change needs a new approval, even if it hides nothing.

**Open.** The tester once saw that stopping a draft that waits leaves its approved contract to be read. That is not fixed, and has no test.

# LEAK-55: an approval was called unsent, or outlived her choices

**Found by** a model that tried LEAK-33's fix in Chromium. An approved contract was "not sent", and a firm read a word that a matter, filled in afterwards, hid.

**Cause.** The words were set only when the form opened, an empty contract dropped the approval's record, and an approval depended on neither the matter nor her own words.

**Fix.** The words follow the record, which an empty contract no longer drops. Changing the matter, or erasing words that were sent, cancels a read that has not ended.

**Tests.** The last two in `tests/gateway/page/test_after_approval.py`.

**Cost.** Such a change needs a new approval, even if it hides nothing.

**Stopping a draft** that waited also left its approved contract to be read, since the tab forgets an approval once its draft starts.
The gateway now does it, so any tab will do: cancelling a session with no token fails her earlier prefills that have none, and whose first 1,000 characters open its prompt.
`test_stopping_a_draft_that_waits_withdraws_its_contract` shows it. Another draft of that contract then has it read in its own turn.

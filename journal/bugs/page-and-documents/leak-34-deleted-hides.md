# LEAK-34: deleting a matter's only draft silently ended its Hides

**Found by** a model that tried the page in Chromium.

**How it showed.** She deleted the only draft and opened the contract again in that matter. The hidden term was sent.

**Cause.** A matter's choices go with its last draft, as the manual promises, but the page asked only about "this draft and its prompt".

**Fix.** `deleting.js` asks the gateway what the matter hides and whether it has another draft. The question names the terms, and says that the firms will get them.
The draft's own terms would not do, since a later draft, now deleted, may have made the Hide. They are used if the gateway does not answer in 5 s.
If she agrees, the Hides still end. Keeping them would leave a client's name in the store after she had deleted all of that client's drafts.

**Tests.** The first two in `tests/gateway/page/test_deleting.py`, in Chromium. There was no script to rerun.

**Cost.** Up to two requests before the question.

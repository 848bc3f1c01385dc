# LEAK-24: LongRoPE's cache was shared between users

**Found** by a model that tested firms' models. A lawyer's repeated request took 0.12 s, not 1.2 s, if another had the same contract open.

**Cause.** The back end copied a long text's start from any open cache, whoever's it was.

**Fix.** That borrowing is deleted, since a back end does not know whose a session is. In the case all four contracts now take alike.

**Test.** `test_a_long_text_gains_nothing_from_another_sessions_cache`.

**Cost.** Each session on a long text reads the original context again, even beside the same user's open one.

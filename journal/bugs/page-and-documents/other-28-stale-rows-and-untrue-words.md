# OTHER-28: a stale row, and words that were untrue

**Found by** a model that tried the page in Chromium. There was no script to rerun.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A finished draft that was deleted elsewhere stayed listed | The poll asked only about open drafts | On focus and each minute, every row is compared with the gateway's list. That costs one request for each page of rows |
| "Drafting goes on" and "What was written is saved", with nothing written | The words were fixed | The first is reworded, and the second depends on the text |
| "Reply with the revised clause only." was in her titles and instructions | Only the layout's words before hers were removed | Those after are too. A revision of 4,096 tokens or more from an earlier release keeps its stored title |
| A new key lay below the dialog's edge | Its own row pushed it down | It is scrolled into sight once the list is redrawn |

**Tests.** Each has one in `tests/gateway/page/test_what_it_says.py`, in Chromium.

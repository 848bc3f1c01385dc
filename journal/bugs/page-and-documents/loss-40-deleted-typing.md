# LOSS-40: a deletion, or a large paste, took her typing

**Found by** a model that tried the page in Chromium.

**How it showed.** Deleting a draft silently took the edit of the contract that she had made for it, and what she had typed for the next clause. After a paste of 5.8 MB, a reload lost her opening words too.

**Cause.** A draft has the only copy of its contract, and forms that began from it are erased with it, since they hold its text. The question named neither. `keep` dropped a whole form that passed the browser's quota.

**Fix.** The question names both. A form that does not fit stays in memory, its shorter texts are stored, and the browser asks before a reload.
Unsent forms still go with a draft that is deleted from another computer or by retention, since nothing of a deleted draft may stay in a browser. One that is on screen stays there.

**Tests.** The last two in `tests/gateway/page/test_deleting.py`, in Chromium. There was no script to rerun.

**Cost.** A longer question. The page cannot tell whether a contract was edited, so it mentions the contract of any draft that has one.

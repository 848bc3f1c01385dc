# More browser tests raced the page

**Found by** a model, which read the tests and ran them with Chromium's CPU slowed sixfold and requests delayed by up to 0.4 s.

**How it showed.** Two tests failed in that run. One typed into the form while the dialog of precedents was still open. The other set a file before the page had signed in.

**Cause.** Playwright's `fill` does not wait for a dialog to close, and `set_input_files` waits for nothing. Reading found four more kinds, none of which was seen to fail:

| Race | Tests |
| --- | --- |
| The list polls running drafts every five seconds. If it notices a deletion, it changes the form and aborts any start | 4 |
| A key dies while the page's first requests are under way, so the page reloads itself | 2 |
| A preview replaces a chip in the middle of a click | 1 |
| The list of firms moves the Sign in button in the middle of a click | The helper `sign_in` |

**Fix.** Each test waits for the state that it assumed, or stops the draft before deleting it. `sign_in` presses the button with Enter. No assertion was removed or loosened.

**Test.** Those tests.

**Cost.** One test waits up to five seconds for the poll.

**Tried and dropped.** Nothing else was tried.

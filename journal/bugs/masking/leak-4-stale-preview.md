# LEAK-4: the preview showed a name as hidden, and it was sent

**Found by** the page tester, a model.

**How it showed.** Another tab released the name in the matter, or deleted its last draft. The first tab still showed the placeholder, and Start sent the name.

**Cause.** Nothing tied a start to the preview. The same gap was open in one tab, between a change to the form and its preview, and "Try another seed" had no preview at all.

**Fix.** Every masked start carries the digest of the preview on screen, and the gateway refuses a mismatch. If the preview is behind the form, Start fetches it, and goes on only if it reads the same as the one that was shown. Another seed is compared with what the firms got for that draft, and a difference is shown and needs a second press. Refreshing the preview when the tab gets the focus was rejected: it would change unnoticed just before she presses Start.

**Tests.** tests/gateway/page/test_previews.py: a release made elsewhere (for each of three buttons), a start that overtakes its preview, and another seed. Existing browser tests now wait for the preview before they press Start. The tests of these faults were seen to fail without the fix. So was the gateway's half, `test_a_start_is_held_to_its_preview` in `tests/gateway/masking/test_masking.py`: with the comparison taken out, the stale start made a session.

**Cost.** Somebody who starts within about half a second of typing must press twice. Another seed makes one more request.

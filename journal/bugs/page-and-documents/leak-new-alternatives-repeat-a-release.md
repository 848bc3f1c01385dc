# "Three alternatives" repeated a release over a later Hide

**Found by** the clients tester, a model. The model that mended it found two more cases, from reading.

**How it showed.** She released a name and pressed the button. The first answer was slow, and meanwhile she hid the name in that matter. Starts 2 and 3 then sent it, and the matter released it. A start that waited for its preview did the same, and "Try another seed" sent the name after it had waited for a stop.

**Cause.** One press is several requests, and the gateway took each for a new choice.

**Fix.** A start that follows another request of the same press has `Retry-Count`, so it takes back no Hide. The matter keeps the first start's release for the others. After a later Hide they differ from the preview, and are refused. A form with no matter, and no parent that has one, is exempt, since no later Hide can reach it.

**Test.** `tests/gateway/page/test_late_releases.py`. Four cases failed without the fix. The other four hold that a release still reaches all three drafts.

**Cost.** A continuation with no matter, which releases what its parent's matter hides, gets one alternative of three: nothing keeps its release, and the page cannot tell an old Hide from a new one. A press that overtakes its preview, and releases a hidden term, must be made again.

**Tried and failed.** Nothing.

# WRONG-39: after an upgrade, a roll-out seated the old folder

**Found** by a model that tested firms' models. Two folders that differ only beyond the window have the same fingerprint of 0.3. A roll-out took the old one for the new, and with the new one listed first the firm was refused.

**Cause.** Both were offered under that fingerprint. The gateway kept the last, and the coordinator and the worker the first.

**Fix.** Offers are [compared with the store](stop-38-unchecked-offers.md), so the gateway sees only the one with the pinned successor. If a server serves the other, the coordinator's `Notice` names the right one, and the server changes to it within a second.

**Test.** `test_of_two_folders_with_one_former_fingerprint_the_pinned_one_serves`.

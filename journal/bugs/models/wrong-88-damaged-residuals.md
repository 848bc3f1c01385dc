# WRONG-88: a damaged file of factorised weights loaded as another model

**Found** by a model that reviewed [WRONG-65's fix](wrong-65-unportable-adapters.md). With one bit flipped in `residuals-DIGEST`, the folder loaded without an error. Its fingerprint changed, so it could take no seat, but nothing named the cause, and commands that need no roster used those weights.

**Cause.** The file is written whole or not at all, but only its length was checked when it was read.

**Fix.** Its header has a SHA-256 of each tensor, which covers the file's name too. A mismatch stops the load, and says how to replace the file. The next write also removes what a killed load left over an hour before, which could be as large as the file.

**Test.** `test_a_seated_pissa_adapter_is_the_same_model_on_another_processor` now flips a bit and blanks a sector. It failed without the fix.

**Cost.** Each load hashes those weights once more.

**Rejected.** Factorising afresh would mend the file on the first machine, but give another model on any other kind.

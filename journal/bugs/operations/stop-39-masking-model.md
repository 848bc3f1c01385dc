# STOP-39: the deployed gateway could never mask

**Found by** a model that ran 988ffa1c's gateway under the shipped unit's limits.

**How it showed.** Every masked request got 503.

**Cause.** The model was downloaded into the user's home, which the unit makes read-only.

**Fix.** Unless `HF_HOME` is set, the download goes into the folder that is being built in `ENBANC_CACHE`, and is removed after the conversion. It is in the program, so units that were already copied work too.

**Test.** `test_an_ordinary_user_masks_backs_up_repairs_and_restores`.

**Cost.** A conversion that fails downloads its 430 MB again, and so does each new cache folder.

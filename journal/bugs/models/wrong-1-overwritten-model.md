# WRONG-1: a model that was overwritten while served was blended under its old fingerprint

**Found by** the models tester, a model.

**How it showed.** After `cp -r new/. model/`, 12 of 12 sessions differed from the reference, and their provenance named the old model.

**Cause.** N-gram files were mapped, and checked only at load. In the Transformers back end, a matrix that needed no rearranging stayed a view of whatever Transformers had loaded, which another version might map.

**Fix.** Both back ends keep their own copy. The checksum is taken of that copy. Tokenizers and constants were already copies. The contract for a firm's own back end says to do the same.

**Test.** `test_writing_over_a_loaded_models_files_changes_no_score` in `tests/models/test_ngram.py`, and `test_writing_over_loaded_weights_changes_no_score` in `tests/models/test_transformers.py`. The first failed without the fix. The second passed without it too, so the fault never showed in that back end.

**Cost.** About 24 MB more for each worker of the stand-ins, since workers on one machine no longer share the public tables' pages, nor their place in the processor's cache.

**Tried and dropped.** Stopping when a file's stamp changes would keep the sharing, but leaves a window between the write and the look.

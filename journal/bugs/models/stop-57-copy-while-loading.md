# STOP-57: a copy over weights that were loading killed the worker

**Found** by a model that tested firms' folders. The process died of SIGBUS, with the models that it was serving. A copy that ended in time gave a model with the old weights' digest and the new matrices.

**Cause.** Weights were read through a mapping, and several times.

**Fix.** They are read with plain reads. PEFT maps an adapter, so it is given a private copy. A load fails if any file of weights changed meanwhile, and the worker tries again after a minute.

**Tests.** `test_weights_that_are_cut_short_while_they_load_do_not_kill_the_process` and `test_a_copy_over_weights_that_are_loading_gives_no_model`.

**Cost.** None seen: a model of 255 MB took 2.6 s of processor time, and 3.5 s at 988ffa1c, once each. A model for one of Transformers' own quantizers is read into memory whole.

**Tried first.** The library's `pread` back end reads a whole tensor for any slice. Holding each matrix whole took 1.35 times the file's size, and the test allows 1.3. So `Entry.span` reads the rows itself.

# WRONG-75: a faulty process loaded a failed model again, and its wrong scores were pinned

**Found** by a model that attacked [STOP-65's fix](stop-65-spare-model.md). A spare model failed its probes, was loaded again a minute later and was rolled out. 8 of 8 drafts were wrong, and after a restart the sound process was refused.

**Cause.** A model's first probes in a process are what all later ones are compared with, and a new load began afresh.

**Fix.** A process in which a model has gone wrong loads no more. If a roster comes to need the dropped model, the process ends, so that a new one serves it. The case's roll-out is then refused.

**Test.** `test_a_process_in_which_a_spare_model_went_wrong_loads_none_and_ends_if_it_is_needed`.

**Cost.** That server needs a restart before it offers another model. Its log says so.

**Rejected.** Keeping each fingerprint's first digest: a fingerprint covers computed values too, so a faulty process could offer the folder under a new one.

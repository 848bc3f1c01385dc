# STOP-56: an edit to a folder's conventions unseated the firm

**Found** by a model that tested firms' folders. A firm was refused at its next restart after adding an ordinary token to `eos_token_id`, or after editing the template of a model whose `config.json` has no `eos_token_id`.

**Cause.** The probes ban every further EOS, so an ordinary one changed their digest. Without an EOS in `config.json`, the fingerprint covered the whole tokenizer, template and all.

**Fix.** An offer also has a digest with no bans. It is pinned when the usual one matches, and from then on stands in for it. The usual one stays, since coordinators of 0.4 compare it. Such a model's fingerprint now covers only how text is split, and it still answers to its former one.

For a digest that 0.4 pinned, an offer also has those that its scores give with fewer of its further EOS banned. One of them must match, so nothing is waived. It has up to seven, which is every choice among three.

The former fingerprint of a model with no EOS in `config.json` covers its conventions. So the first load keeps that vocabulary in the folder, and later loads also answer to the fingerprint that today's weights give with it, if text is still split alike.

**Tests.** `test_a_seat_from_before_the_upgrade_outlasts_an_edit_of_conventions`, `test_a_model_keeps_its_fingerprint_and_seat_when_only_conventions_change` and `test_a_digest_from_before_a_token_was_made_an_end_still_seats_it`. Four small models had every fingerprint and probe digest that 988ffa1c gave them.

**Cost.** Six more probes at loading, and six for each of those digests. Such a model writes one small file, and after an edit has more former fingerprints to probe.

**Open.** Nothing keeps the old vocabulary if the folder is read-only, or was edited before this release first loaded it. That firm must first roll out the present fingerprint, and undoing the edit seats it again. One case of the first test is expected to fail.

**Rejected.** Waiving the fingerprint would seat weights that nothing has compared. A coordinator's pinned successor names the present model, but not which of its former arithmetics the seat has, and the reference could not ask for it.

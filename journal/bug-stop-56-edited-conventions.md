# STOP-56: an edit to a folder's conventions unseated the firm

**Found** by a model that tested firms' folders. A firm was refused at its next restart after adding an ordinary token to `eos_token_id`, or after editing the template of a model whose `config.json` has no `eos_token_id`.

**Cause.** The probes ban every further EOS, so an ordinary one changed their digest. Without an EOS in `config.json`, the fingerprint covered the whole tokenizer, template and all.

**Fix.** An offer also has a digest with no bans. It is pinned when the usual one matches, and from then on stands in for it. The usual one stays, since coordinators of 0.4 compare it. Such a model's fingerprint now covers only how text is split, and it still answers to its former one.

**Test.** `test_a_model_keeps_its_fingerprint_and_seat_when_only_conventions_change`. Four small models had every fingerprint and probe digest that 988ffa1c gave them.

**Cost.** Six more probes at loading.

**Open.** A server must be seated once by this release before the edit. A roster that has the former fingerprint names the template too, so that firm must first roll out the present one. Undoing the edit seats it again.
What 0.4 stored are digests over the old conventions, which a server cannot compute once they are edited. Waiving them would seat a model that nothing has compared, so no fix was tried. `test_a_seat_from_before_the_upgrade_outlasts_an_edit_of_conventions` is expected to fail.

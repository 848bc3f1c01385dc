# A restore that may have lost a masking rule masks everybody

LEAK-23, which [was half mended](bugs/store/leak-23-forgotten-hides.md) before.

**The problem.** A rule that was later than the record of removals, or than an archive's end, was gone after a restore. Her requests then went to the firms in clear, under a clean status. No surviving state differs from one in which that rule was never made, so nothing can tell whose it was.

**The rule.** Only the old store itself knows the last rules. A restore from anything else writes one rule, for everybody. It covers users and firms that come later too. The restore and the status both say so, and `enbanc users mask --repeated` lifts it. It is a document like the other rules, so it survives backups and a second restore.

| Option | Verdict |
| --- | --- |
| Tell the operator to repeat later rules | What 15a38c7f did. Nothing holds until the operator acts, and nothing reminds them |
| Give each firm a rule | What `--revive-deleted` did, and now deleted. It missed a firm whose first user came later. The operator had to lift each one, and tell them from the real ones |
| Refuse every request until the operator confirms | Safe too, but it prolongs an outage for the many whose drafts can simply be masked |
| One rule for everybody | Chosen |

**The cost,** for which this was turned down before. Until that one command, a prompt with names gives another text than before, token ids are refused, and an installation with no masking model cannot draft. A restore is rare, and the operator is at the keyboard.

**A lost revocation of a certificate** takes a store and a coordinator's folder that both predate it, since the authority's folder and each coordinator's keep the list too. The same command vouches for it, the status asks until then, and such a firm meanwhile gets only masked prompts.
Shutting every firm out until the command would close it wholly. That was not built, since open sessions must carry on after a restore. The manual has the step.

**Limit.** A session that was saved unmasked before the lost rule, and had no token yet, still runs, where the rule would have failed it. Only a restore with no later state fails those. [Failing them always was tried](check-faults.md#what-is-left-of-leak-23). This and the lost revocation are among the known issues.

**Tests.** `test_a_later_masking_rule_holds_after_a_restore`, which was expected to fail, and tests/lab/test_going_back.py for the real commands.

# LEAK-83: statements with a distant verb passed for instructions

**Found by** a tester, a model, who attacked [LEAK-74's fix](leak-74-first-word-in-statements.md).

**How it showed.** "Spark Quillon under clause 4.2 shall pay" sent "Spark", as did 14 more forms. 0.4.0 hid them all.

**Cause.** The search for a statement's verb ended at any full stop, and at words such as "which". It knew no plural verb.

**Fix.** It reads the whole rest of the sentence. A bare verb right after the name counts too.

**Test.** `test_a_statements_verb_may_be_anywhere`. All six cases failed before.

**Cost.** An instruction with a second clause, as in "Ban Quillon if it fails", has its verb hidden unless that verb is listed. That follows from the rule, and was not counted.

**Tried, and not kept.** Undoing the whole rule ends this and LEAK-54. But it brings back [WRONG-41](wrong-41-verbs.md), where plain instructions such as "Draft Marlowe's duties" lose their verb. That is wrong text, and much the commoner fault. What can still leak is one dictionary word before a placeholder.

# WRONG-62: a stop after an added sentence dropped others

**Found by** a model that attacked WRONG-42's fix in Chromium.

**How it showed.** Copy, Export and Revise lacked covenants that the revision had not reached.

**Cause.** An added sentence that shares its wording with a later one is taken for that one's revision.

**Tried, and undone.** Such a sentence counted as a revision only once what followed confirmed it. Over five additions, the stops that lost text fell from 388 to 105.
But a real change in the last sentence was then quoted and not tracked, which a test forbade.

**Fix.** Up to the stop, a drop and a move are the same text, and so are a change and an addition. No rule can apply one and spare the other, so her text wins.
`reach.settled` applies a revision up to the last sentence that it repeated word for word, if each earlier sentence of hers has a version by then and no later one has. The rest is `unplaced`, and is quoted.

SmolLM2-360M-Instruct revised 57 public contract passages under eight instructions, and each revision was stopped after every word: 6,370 stops.
A stop loses text if it lacks a run of three words that both the clause and the full revision have. It doubles text if it has one of her runs more often than either.

| What shows that the models are done | Stops that lose | That double | That apply any change |
| --- | --- | --- | --- |
| A sentence like hers (the old rule) | 243 | 504 | 2,829 |
| Anything like her next sentence | 0 | 75 | 1,239 |
| Her next sentence's first words | 0 | 68 | 930 |
| **A whole later sentence, with none moved past it** | 0 | 0 | 535 |

The middle two were prototypes. Both would change her text where two sentences are added that are like her next two.

**Tests.** `tests/gateway/page/test_stopped_revisions.py`, which now stops 16 kinds of revision at every character.
Six older tests demanded a strike at a stop where an addition or a move would have read the same. Five now stop at an unchanged sentence, and one demands that a skipped sentence stays.

**Cost and limit.** Far fewer stopped revisions have tracked changes, and none has any after a dropped or wholly reworded sentence. "Edit and continue" finishes them.
If the models write a version of one sentence, repeat the next word for word, and only later repeat the first, a stop in between shows the first as changed. That text is exactly a plain change's, so only a rule that never tracks a change could avoid it. `test_an_addition_in_the_place_of_a_moved_sentence_strikes_nothing` is expected to fail.

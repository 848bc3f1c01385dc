# A revision that breaks off

**The problem.** The form's default limit was 480 tokens, and the API's 512. A revision writes its whole clause out again, so one of 520 words was cut off,
and the redline and the Word file struck the rest. Accepting all changes would have deleted it.

**The limit.** The gateway, which knows the tokens, gives a revision twice its prompt by default, within the room that is left. The page no longer offers a limit for one.
Estimating it in the page would have left `enbanc generate --revise` wrong, and asked for more than the room after a long clause.

**Where it broke off.** Only the models' own end token can delete a clause's end. Otherwise the redline needs the place that the revision had reached.

| Rule | Verdict |
| --- | --- |
| Leave out the last deletion | The last words match by chance further on, and all between is struck. Contracts repeat whole phrases, so a least length of match does not help |
| The start of the clause with the fewest insertions and deletions | A replaced word costs two, so a heavy rewrite seems never to have begun |
| The same with a replacement at one | Chosen. It is one running sum over the steps of the comparison that is made anyway |

The first two were reasoned about, and not built. `test_wherever_a_revision_is_cut_it_strikes_only_what_the_whole_one_does` cuts a revision at every character.
A deletion shows only once more words have been kept after it than it dropped. Until then they show as inserted before the unrevised rest, which doubles text and loses none.

The rest is a field of its own, `unreached`, since a fourth kind of part would break programs that know three.
The Word file's warnings stand above the clause, because its note is on a page that she may never turn to.

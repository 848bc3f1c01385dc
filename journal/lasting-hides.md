# A Hide has a life of its own

LEAK-93, LEAK-72, and two leaks on the page. The testers were models.

## The problem

A Hide was stored in a *scope*, and a scope went with the last session that referred to it. With no matter there was a scope for each *family* of drafts.
So every way to lose a session lost a Hide, and every two drafts that belonged together had to be linked. Three rounds of fixes added *origins* (a digest of a first draft's words),
*kin* (families with one origin), textless *holder* sessions for the Hides of prefills and failed lines, guards for batches, and an obstacle in `store undelete`.
LEAK-26, 34, 56, 57, 61, 63 to 67, 70, 72, 73, 75, 76, 78, 80, 84, 85, 89 and 90 were all of this kind. An audit of 15a38c7f then found more, each in plain use:

| Steps | Why the term went out |
| --- | --- |
| A batch's first line hides a term. She deletes that draft, and drafts again in the matter | The guard asked only whether the matter had a session |
| With no matter, she sends the same words again with a Hide and a final line break | Another digest, so no kin |
| That Hide is in a failed line, or in a prefill that an unrelated deletion erases | No holder was made without a matter or a source |
| A failed line has `"matter": null`, and its real matter under `extra_body` | Null was taken as proof of no matter |
| On the page, another tab deletes the draft that her form came from | Only that draft led to its sibling's Hide |
| On the page, "Next clause" follows an unmasked draft in a matter with Hides | The form copied the unticked box, and sent `mask: false` |

## The rule

A Hide belongs to its request's matter, and "no matter" is one more. It ends only by her release or her erasure, and both name the version that she saw.
A continuation also heeds its sources' matters, which its row lists, and "no matter". That list decides nothing about how long anything lasts.

Deleted: families, origins and kin; holders; the table `session_scopes` with four triggers; the batch's guards; undelete's obstacle and its flag; lines of releases; the page's questions about Hides that would end.
The source lost 1,045 lines and gained 900. Of those, 175 are the new routes, their command and the migration.

## Options

Only the last column's choice was built, unless it says otherwise.

| Question | Turned down | Chosen |
| --- | --- | --- |
| The three finds | The audit's fix for each, such as stripping the text before its digest. It leaves the kind | One rule |
| How far a Hide reaches | All of a user's drafts. It is less code still, but one client's word would be hidden in every matter, and a release for one would free it for all | Its matter |
| A Hide with no matter, made while continuing a matter's draft | Saving it in that matter too, which needs a write to several scopes. Or letting such a turn join its parent's matter, which would carry its releases there | Every continuation heeds "no matter". That includes all that kin did |
| A request with no `mask`, once she has hidden anything with no matter | Masking them all, as in a matter. One click on the page would change every program of hers, and refuse its token ids | It is masked if its text has such a term |
| A release with no matter | Keeping it, as a matter does. One release would free a detected name in all her unrelated drafts | It ends the Hide, and otherwise passes only from draft to draft |
| Detected names | The same life as Hides, which is one rule fewer. But the page masks by default, so deleting a matter's drafts would no longer erase its clients' names, nor would retention | They still go with the matter's last session |
| A matter's releases | The same life as Hides. That was built, and LEAK-26's script showed a new matter of the same label sending the released name | They go with its names |
| Retention | Letting Hides expire, which is the old bug on a timer | They never do. She erases a matter's, or the operator all of hers |
| An erased scope's row | Removing it. A restore or a repair could then not tell erased from lost | It stays, empty, with its revision and a hash of its label |
| A failed line's matter is in doubt | Barring only the lines that name a matter. Lines with none can now need a Hide too | All later lines fail |

A record of removals must repeat an erasure, so it now has that hash. Someone who holds the record can confirm a guess of an erased matter's label. A secret salt was turned down, since backups from before the salt would lack it.

The usual request reads no choices. Its write has a guard that "no matter" has none, and a gateway that meets that guard reads first from then on. It takes no lock of its user's, which would make
a busy program's requests commit one by one. A Hide with no matter locks her keys' rows instead, which every such write holds.

## What it costs

- Hides outlive deletion. That is the design, and the changelog's upgrade step.
- Releases reach less far. One that meets a source from elsewhere which masked the name is dropped, where it used to be noted for each line. So a chat with no matter must repeat it while it sends back an earlier turn.
- "No matter" holds 5,000 Hides, and a program that hides other terms in every request will get there. It is then refused, and told what to do.
- Each Hide with no matter is sought in every later request with none. On SQLite and a busy machine, a start with 1,600 characters took 8 ms with no Hide, 13 ms with 50, 33 ms with 500 and 252 ms with 5,000 (medians of seven).
- Every start has one more statement in its write, the guard. Its cost was not measured by itself.
- A matter's names outlast its last expired session or prefill by one to two hours, and longer if no gateway runs for that long. That delay replaces the holders of a prefill's names (LEAK-50).
- The page still copies a deleted source's own Hides into its open form, since that source may have been of another matter.

## The upgrade

Every Hide of any family now stands under "no matter", which ends LEAK-72. Releases before 0.4.0 copied a matter's Hides into each continuation, and the store does not say which are copies. So those come to "no matter" too,
even if she has since released them. [An earlier attempt](bugs/operations/leak-72-old-kin.md) was undone for that. This time hiding too much is accepted, since one release or erasure ends it.
If schema 8 had lost a family, the new scope counts as lost until it is repaired or written off.

Hides that an earlier release erased with their drafts are gone from the store. A restore of a backup that has them keeps them, and `store undelete` adds them.

## What failed on the way

- A version after a restore has 16 digits, and a number in a query could have 15. So nothing could be erased there. The random histories found it.
- With `session_scopes` gone, a row whose revision a statement lowered took its entry in the inventory along, and its Hide was forgotten in silence. An old fault test showed it. The entry now never falls.
- The page asks a preview with no matter whether two terms are spellings of one. With a saved Hide there, every term would have seemed so, and one release would have taken back all Hides of the form. Found by reading.
- The new check of entries read every scope's choices, so one unreadable row ended it. A test of blank pages showed that.
- Undelete first added Hides only from a copy with an old schema. But an archive restores into a new one.

## Tests

`tests/store/test_choice_orders.py` plays random histories of Hides, releases, continuations, prefills, failed lines, deletions, expiries and erasures, late, twice and after a restore. No deletion changes its model.
Five faults were put in, one at a time, and each failed all three seeds: a deletion erases its matter's choices; a continuation ignores "no matter"; so does a request with no `mask`; an erasure ignores `seen`; a failed line saves nothing.

`tests/upgrade/test_choices.py` has three releases store choices, 15a38c7f among them. `tests/gateway/page/test_deleting.py` takes both of the page's ways in Chromium.
On the code before, those two fail with the term in the prompt.

The audit's three scripts pass. Two for LEAK-22 upgrade only the operator, which the new protocol does not allow, so copies that restart the firms too were run. Two older scripts, for LEAK-13, demand that deleting a matter's drafts erases its Hides, which is what changed. Copies that also erase its choices pass, and are otherwise the same.
`tests/store/test_lost_scopes.py` replaces the tests of lost references, whose table is gone. The tests of holders went with them, and those of undelete's obstacle now demand that the later Hide holds.

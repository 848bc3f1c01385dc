# A check of Hides, names and their neighbours

The tester was a model that wrote none of the changes. It tried the inputs beside LEAK-23, 54, 74, 93 and 95, WRONG-99 and 101, and the name search's processes, on clusters of two firms.

## Found and fixed

### An old batch file sent a term that its erased line had hidden

On 15a38c7f a file's first line hid a term in a matter, and its last line relied on that. She cancelled the batch and deleted the first line's draft, which then erased the Hide and the line.
15a38c7f fails the last line in a new batch of that file. After the upgrade it ran, and the firms got the term, because [lasting Hides](lasting-hides.md) assumed that no deletion had ever ended one. A batch that is under way at the upgrade had the same gap.

| Option | Verdict |
| --- | --- |
| Every erased line fails the later ones again | It punishes all new files for the old ones |
| The migration notes the time of the last deletion | Exact, but one more document for restores and comparisons to carry |
| **A file says whether it is from before schema 9** | Chosen. Input files expire in 30 days. A line that started before then already names its Hides' matter |

### After a restore, every batch's remaining lines failed

Two changes met. A restore [masks everybody](rules-after-a-restore.md) for a time, and lasting Hides stop each masked request until its user has been told that Hides may be lost. A line cannot tell her, so the lines of users who had never masked failed for good.
`test_a_restored_batch_goes_on_and_later_removals_are_repeated` showed it. A rule alone now stops a request only if its user is known to have hidden something with no matter.

### Verbs that open real names

None of the 91 [verbs that stay readable](possible-verbs.md) was a common English first name: Grant, Mark, Bill, Will and Sue were hidden. But "Recognise Bank Ltd to pay" and "Warn Industries Inc to pay" lost their first word, as did people called Ask or Tell.
Fourteen verbs that the tester knew to open names were taken out.

| Verbs | Of 72 sentences with hard names, partly readable | Of 400 instructions, intact | Intact once the listed words are released |
| --- | --- | --- | --- |
| 91 | 42 | 305 | 390 |
| 77 | 9 | 293 | 391 |

So the test's floor for intact instructions fell from 225 to 217 of 300. "Draft", "Give" and "Make" stay, since they open so many instructions. That gap is the README's LEAK-54.

## What held

**Random histories.** Eight users at once went through two gateways, with words that only a Hide masks. They hid, released with old, new and no versions, continued up to three sources, prefilled, deleted and erased choices.
They used all three OpenAI routes, matters in several spellings, null or absent, and batches whose lines were broken in 14 ways. Meanwhile a gateway was killed, sessions were undeleted, and all sessions were expired through the store's own call. On SQLite the store was restored with the old one as `--removals`.
A model of the manual said what each session must hide, and was compared with the tokens that were saved for the firms.

Five runs, two of them on PostgreSQL, checked 7,225 sessions. No Hide was lost, and no user met another's. Two runs began on 15a38c7f, and up to 60 previews for each user showed no word after the upgrade that was hidden before. Those two ended at the expiry, by a fault of the script.

The model was twice too strict. It dated a matter's copy of a Hide by its latest use, and so wrongly expected it to outlast an erasure. The five runs let any erasure end a copy.
It also raised one alarm in those runs: a word that only an unmasked source passed on stayed readable in the part of the prompt that the firms had already got with the parent. That is by design, and the new part hid it.

Not tried: a restore into PostgreSQL, or from a record of removals, amid such histories, and revisions under a chat template in them.

| Tried | Seen |
| --- | --- |
| 132 previews by four users, 16 at once | Each had the masks that its text got alone |
| The same, with a searcher killed four times a second | 123 the same, 9 refused with 503, none different |
| The same, with all searchers and their parent killed once, or one searcher frozen | All the same |
| The gateway killed | Its searchers ended |
| Caches, by reading | The gateway's are keyed by user, and searchers keep no text between jobs |
| 17 spellings of a placeholder, in Chromium and the Word file | Each was put back or pointed out |
| A masked revision stopped before its first token, inside a placeholder, at the clause's end and past it | The earlier clause, under a warning |
| 11 sheets with broken rows, bare carriage returns, Markdown and U+2028 | Each short row was refused with its line |

## Open

- A frozen searcher holds its one request for 122 s, since the limit on a job also allows for compiling kernels. The other requests go on. The frozen process stays until it is woken.
- "Mention Me Ltd to pay" sends "Mention Me", and hides only "Ltd". It did so with both lists of verbs.
- A broken row whose halves each have the right number of cells cannot be told from two rows, so its second half is sent.
- A header that ends in a comma counts one more title, so rows without that comma are refused. In a Markdown table the refusal counts the outer bars as cells ("3 of 4" for one of two).
- `enbanc batch --dry-run` demands `--output`, though it sends nothing.

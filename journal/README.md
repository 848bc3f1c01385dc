# The journal

The journal says why enbanc is built as it is, and what was tried on the way. Its figures belong to the commits that they name.
[The manual](../README.md#documentation) describes the product as it is today.

There are four kinds of entry: [decisions](#decisions), [measurements](#measurements), [checks](#checks) and [bugs](#bugs).
For the heart of the design, read [accept-rule](accept-rule.md), [reconstructions](reconstructions.md), [planner](planner.md), [holdings](holdings.md), [cells](cells.md), [admission-by-costs](admission-by-costs.md), [ownership](ownership.md) and [failover](failover.md).

## Decisions

Each gives the problem, the options with their numbers, and the wrong guesses. The last column says whether its choice still describes the code.

### The rule and what firms send

| Entry | Decides | Still so? |
| --- | --- | --- |
| [accept-rule](accept-rule.md) | Shared noise picks each token, and a draft is accepted only if it is equal | Yes |
| [reconstructions](reconstructions.md) | `exact` is the default, beside two plain reconstructions | Yes |
| [upload-rules](upload-rules.md) | Which entries a first list holds, and their encoding | Yes; [disclosure](disclosure.md) changed the follow-ups |
| [disclosure](disclosure.md) | Follow-ups name tokens, so a cap of 128 suffices | Yes; [ties](bugs/coordinators/wrong-17-ties.md) are now proven by rank |
| [endings](endings.md) | Every answer has a state with a way out, and a failing model ends only its session | Yes, once [the firm's other servers](bugs/coordinators/wrong-16-absent-server.md) have failed too |
| [penalties](penalties.md) | Penalties act on the blend, and a session can stop at its clause's end | Yes |
| [guided-output](guided-output.md) | A constraint is a stored automaton over bytes, which each firm applies itself | Yes |
| [evaluating](evaluating.md) | The blend's loss is measured without showing any firm's | Yes |
| [firms-scores](firms-scores.md) | A lawyer gets no number that comes from scores, and no vote among unequal weights | Yes |

### Scheduling

| Entry | Decides | Still so? |
| --- | --- | --- |
| [planner](planner.md) | One planner spends the firms' time by chance, need and price | Yes; `tuning.py` has grown |
| [learnt-odds](learnt-odds.md) | A guess's chance is learnt from verdicts | Yes |
| [overlap](overlap.md) | Two batches are in flight, and a pass has one budget | The two batches. [one-budget](one-budget.md) replaced its budget, and [homes](homes.md) its second servers |
| [slower-firm](slower-firm.md) | A slower firm is sent only drafts that are nearly sure | Yes |
| [session-states](session-states.md) | One table holds a session's states, and each server has its own room | The states. A shared server now gives its room [by tickets](one-table.md) |
| [fair-shares](fair-shares.md) | Users share the firms' time by what their sessions cost | Yes; [a negative penalty](bugs/coordinators/stop-new-negative-penalties.md) now costs more |
| [answer-path](answer-path.md) | An answer is checked in one call, folded with vector instructions, and seldom needs a step; kernels' tuples are pinned | Yes |
| [second-drafter](second-drafter.md) | A stronger drafter checks the first one's guesses | Yes |
| [entropy](entropy.md) | Drafts chosen by chance times entropy gain 0.7% | Not built |

### Firms' servers and links

| Entry | Decides | Still so? |
| --- | --- | --- |
| [homes](homes.md) | A session lives at one server of each firm, with a copy while there is time | The idea. [cells](cells.md) and [holdings](holdings.md) choose the home, and [every session has a copy](bugs/coordinators/stop-5-copies.md) while there is room |
| [cells](cells.md) | A stored table gives each few coordinators a few servers of every firm | Yes |
| [spans](spans.md) | Each coordinator keeps to a few groups of servers | No: see [cells](cells.md) |
| [busy-servers](busy-servers.md) | A rush makes no copies and does not lower the aim, and need divides the price | The aim and the price. A rush now [makes copies too](bugs/coordinators/stop-5-copies.md), once [the home holds the text](holdings.md) |
| [holdings](holdings.md) | Servers say how much of each text they hold, and whoever holds most scores it | Yes |
| [lost-servers](lost-servers.md) | A lost server's sessions are read before all else, or go back to their caches | The aim only: [holdings](holdings.md) finds the caches, and [one-budget](one-budget.md) orders the reading |
| [server-states](server-states.md) | One table holds a server's states, coordinators end a drain, and a hearing acquits a faulty server's twins | Yes, but [holdings](holdings.md) replaced `warm`, and a hearing stays within its [cell](cells.md) |
| [lasting-disputes](lasting-disputes.md) | A firm's servers hold a dispute until it is settled, and a barred one pins nothing | Yes |
| [servers-come-and-go](servers-come-and-go.md) | The store gives servers their numbers and knows them by marks, a clean stop is no loss, and doubts cross cells | Yes |
| [weight-digests](weight-digests.md) | A worker digests its weights every 10 s | Yes |
| [reading-once](reading-once.md) | A home sends its copy the model's state, and a twin's alarm starts the standing in | Yes; twins are now [found by name, within a cell](servers-come-and-go.md#finding-twins) |
| [state-transport](state-transport.md) | Large states go beside the beats, and are decrypted outside the worker's interpreter | Yes |
| [texts-in-parts](texts-in-parts.md) | Bulk keeps within a window that pings measure, and a server says what it already has | Yes |
| [workers-cpu](workers-cpu.md) | Shared ticks and fused steps save a tenth of a worker's time | Yes |
| [bad-runs](bad-runs.md) | A server's costs are fitted so that no stall misleads it for long; even placement gains little | Yes |
| [transport](transport.md) | Frames over TLS, and when a firm counts as silent | Yes; [hung servers](bugs/coordinators/stop-12-hung-servers.md) adds to it |
| [one-address](one-address.md) | A firm finds every coordinator behind one name, a proxy or a balancer | The one name. A server now dials only [its cell's](cells.md) coordinators |
| [upgrading](upgrading.md) | Nodes speak one version of the protocol, and compile before an upgrade | Yes. New servers now [wait beside the old](../docs/protocol.md#versions) |
| [protocol-5](protocol-5.md) | Probes go in the next batch, first lists are coarse, and only changes go down | Yes |
| [cheaper-coordinator](cheaper-coordinator.md) | One coordinator for each server, follow-ups in the pass's own call, fine lists that guide drafts, and fewer polls | Yes |

### The prefix cache and long prompts

| Entry | Decides | Still so? |
| --- | --- | --- |
| [prefix-cache](prefix-cache.md) | A cache is private to each user, and published precedents are warm for all | Who may share. [one-table](one-table.md) replaced its accounts of memory |
| [prompts](prompts.md) | Users do not share a prefix cache | Yes; [prefix-cache](prefix-cache.md) added the private one |
| [warm-instructions](warm-instructions.md) | The precedent comes before the instruction, and is published in each layout | Yes |
| [long-prompts](long-prompts.md) | What 128,000 tokens cost beyond the gateway | Yes |
| [long-texts](long-texts.md) | Firms read contracts in turns on a shared beat, at two servers each, and park what does not fit | The beat and the parking. [one-budget](one-budget.md), [one-table](one-table.md) and [holdings](holdings.md) replaced its queue, leases and pairs |
| [one-budget](one-budget.md) | One budget serves roots, paused texts, drafts and prompts, and a reading carries the probe | Yes |
| [one-table](one-table.md) | A server gives its room by tickets, and a full firm caches a text once | Yes |
| [storing-once](storing-once.md) | Long prompts are chunks that one user's sessions share | Yes |
| [tokenizing-once](tokenizing-once.md) | Where a text can be cut without changing its tokens | Yes |

### Drafters and models

| Entry | Decides | Still so? |
| --- | --- | --- |
| [distilling](distilling.md) | The stand-ins' drafter is a 4-gram of the blend's text, and is swapped through its folder | Yes |
| [real-drafters](real-drafters.md) | Real firms get a public 4-gram or a tuned network | Yes |
| [drafting-ahead](drafting-ahead.md) | A drafter that takes time runs in its own process, while the firms verify | Yes |
| [copying](copying.md) | Every session also guesses from its own text | Yes |
| [stand-ins](stand-ins.md) | How the bundled models are smoothed, and who gets which text | Yes, but [kernels](kernels.md) replaced its kernel |
| [kernels](kernels.md) | A stand-in chooses its list without a dense row, and proofs cost less | Yes; its timings are of the first scheduler |
| [nucleus](nucleus.md) | `top_p` and long prefixes are cheap in the stand-ins | Yes |
| [transformers](transformers.md) | A network runs in one fixed order of arithmetic, so its bits never vary | The arithmetic; [traced-networks](traced-networks.md) replaced how it runs |
| [traced-networks](traced-networks.md) | A network is recorded once, and run by our own kernels | Yes; the [fingerprint](bugs/models/wrong-6-fingerprint.md) now covers that record |
| [architectures](architectures.md) | Windows are read from masks, routers are traced, and LongRoPE has a cache for each set of factors | Yes |
| [16-bit-state](16-bit-state.md) | Keys and values are float16, and old fingerprints keep float32 | Yes |
| [integer-weights](integer-weights.md) | 8- and 4-bit weights whose sums are the same in any order | Yes |
| [lazy-loading](lazy-loading.md) | A model loads without a second copy of its weights | Yes |
| [kept-rows](kept-rows.md) | A back end may select its own lists, and the check holds it to the rule | Yes |
| [lookahead](lookahead.md) | A lone session begins its next pass while the coordinator decides | Yes |
| [conventions](conventions.md) | BOS, EOS and the chat template belong to the roster | Yes |
| [as-transformers](as-transformers.md) | A folder is read as Transformers reads it, or refused | Yes |
| [model-folders](model-folders.md) | Everything in a folder is used or refused, and the check shows the loss | Yes |
| [adapter-starts](adapter-starts.md) | Only adapters that are known to load exactly are served | Yes |
| [derived-models](derived-models.md) | What is made from a model is as guarded as the model | Yes |

### The gateway

| Entry | Decides | Still so? |
| --- | --- | --- |
| [streams](streams.md) | aiohttp serves streams from one list for each session | Yes |
| [whole-conversations](whole-conversations.md) | A tagged rendering shows that the template keeps every message | Yes |
| [thoughts](thoughts.md) | A thought is stored as tokens, and cut from the clause where tokens become text | Yes |
| [template-switches](template-switches.md) | A switch is accepted only if rendering shows that it works, or that it asks for nothing | Yes |
| [admission](admission.md) | On a busy cluster a user holds only a share of the open sessions | No: see [admission-by-costs](admission-by-costs.md) and [fair-shares](fair-shares.md) |
| [overload](overload.md) | Gateways admit by measured work, and the queue is the store's sessions with no owner | The queue and bulk work. [admission-by-costs](admission-by-costs.md) replaced the forecast |
| [admission-by-costs](admission-by-costs.md) | A cell takes a session while its seats, reading and memory fit, by costs that admission cannot change | Yes |
| [slow-drafts](slow-drafts.md) | Sessions' accounts and the status come from the same samples | Yes |
| [metrics](metrics.md) | The accepting gateway times a session | Yes |
| [usage](usage.md) | An ending inserts an entry, which gateways add up | Yes |
| [waiting](waiting.md) | White space keeps requests alive, and one that is sent again takes over its sessions | Yes |
| [short-rows](short-rows.md) | Every row of a sheet has all its cells, or the sheet is refused | Yes |
| [batches](batches.md) | Session ids that spell their file and line make each line run once | Yes |
| [shares](shares.md) | Users share a gateway's time and memory | Yes |
| [responses](responses.md) | The Responses API has one event for each token, so it resumes anywhere | Yes |
| [tidying](tidying.md) | The gateway tidies text prompts, and the first token is drawn again until it brings a trailing space | Yes |
| [search](search.md) | Gateways index ended sessions, with a filter for each block | Yes |

### The page, masking and sign-in

| Entry | Decides | Still so? |
| --- | --- | --- |
| [page](page.md) | The page's fields, provenance, export and revisions | Yes; [sign-in](sign-in.md) adds to signing out, and a start is [held to its preview](bugs/masking/leak-4-stale-preview.md) |
| [contracts-on-the-page](contracts-on-the-page.md) | Reading ahead is a hidden session | Yes |
| [unfinished-revisions](unfinished-revisions.md) | A revision's limit, and where a cut-off one broke off | The limit |
| [stopped-revisions](stopped-revisions.md) | A revision that broke off changes nothing | Yes |
| [masking](masking.md) | Rules and a small model find names, on one folded view of the text | From "One folded view" on, but [stamps](bugs/masking/leak-7-older-release.md) and [a key for each matter](bugs/store/leak-12-labels.md) replaced "Her latest choice" |
| [possible-verbs](possible-verbs.md) | A word that may be a verb or part of a name is hidden, named, and released alone | Yes |
| [respelt-placeholders](respelt-placeholders.md) | A known placeholder in another spelling is put back if it has brackets, and else pointed out | Yes |
| [escapes](escapes.md) | A text is searched after each layer of escapes, and without each kind | Yes |
| [cheap-masking](cheap-masking.md) | The name model reads only words that can matter, on its own kernels, in forked processes | Yes |
| [masking-whole-contracts](masking-whole-contracts.md) | The name model reads excerpts, and placeholders go in the order of reading | Yes, but [cheap-masking](cheap-masking.md) replaced the runtime and the choice of excerpts |
| [choice-versions](choice-versions.md) | A release names the version of her choices that she saw | Its versions. They replace the clocks and copies of many `bug-leak` entries |
| [lasting-hides](lasting-hides.md) | A Hide belongs to a matter, or to no matter, and no deletion touches it | Yes. It replaces families, origins and holders |
| [names-and-nothing-else](names-and-nothing-else.md) | A first word stays out of a name only if it is surely a verb, and a party has one number | Yes |
| [documents](documents.md) | Files are read as a reader sees them, with a remark on what is left out | Yes |
| [markdown-subset](markdown-subset.md) | Markdown is a stated subset | Yes |
| [sign-in](sign-in.md) | A sign-in gives an ordinary key, which expires | Yes, but [every sign-in now asks for a login](bugs/sign-in/leak-5-provider-not-asked.md) |
| [fresh-logins](fresh-logins.md) | The gateway demands a recent login and spends it once, and which cases nobody can tell apart | Yes |

### The store and faults

| Entry | Decides | Still so? |
| --- | --- | --- |
| [store](store.md) | SQLite and PostgreSQL share their SQL and the layout of tokens | Yes; the record of removals now [names what it holds](bugs/store/leak-1-removals-record.md) |
| [feeds](feeds.md) | Coordinators send gateways changes, and figures on request. Silences are judged by cell | Yes |
| [store-at-scale](store-at-scale.md) | Provenance is stored as changes, and polls read only what has changed. What a million sessions cost | Yes |
| [sqlite](sqlite.md) | SQLite's statements run in child processes | Yes |
| [own-database](own-database.md) | Backups follow the migrations, and unsafe servers and settings are refused | Yes, but an asynchronous standby is now [refused too](bugs/store/loss-6-asynchronous-standby.md), and a backup is [one moment](bugs/store/loss-9-backup-is-one-moment.md) |
| [offsite-single-objects](offsite-single-objects.md) | No single object off site bars every restore (LOSS-65) | Yes |
| [rules-after-a-restore](rules-after-a-restore.md) | A restore that may have lost a masking rule masks everybody, until the operator says otherwise (LEAK-23) | Yes |
| [lost-catalogue](lost-catalogue.md) | The check holds PostgreSQL's catalogue against itself (STOP-95), and one gateway runs it | Yes |
| [page-checksums](page-checksums.md) | A PostgreSQL without checksums of pages is refused (WRONG-100, STOP-91) | Yes |
| [retention](retention.md) | A session ages by minutes of service, and not by dates | Yes |
| [failover](failover.md) | Standbys stop and vote before one is promoted, and a damaged disk is set aside | Yes, with new rules for [rewinds](bugs/replicated-store/loss-1-rewind.md), [the leader key](bugs/replicated-store/loss-2-leader-key.md), [timelines](bugs/replicated-store/loss-3-timelines.md) and [pages](bugs/replicated-store/loss-7-blank-page.md) |
| [half-working](half-working.md) | A primary that half works is replaced too | Yes |
| [ownership](ownership.md) | Epochs fence owners, and a session moves only when that helps it | The epochs and the reasons to move, as "The redesign" leaves them. [cells](cells.md) now choose the first owner and the heirs |
| [takeovers-back-off](takeovers-back-off.md) | Circles of takeovers end, and real ones are no slower | Yes |
| [inventory](inventory.md) | A read proves that it is whole, and a repair brings back only what the inventory lists | Yes |
| [shared-damage](shared-damage.md) | A damaged node that no election can do without is reprieved | Yes |
| [quick-repair](quick-repair.md) | Landmarks in the log, small copies in memory and batched checks | Yes |
| [moving](moving.md) | Moving the store takes a quorum of its disks | Yes |
| [slow-recovery](slow-recovery.md) | No time limit on a recovery that is working | Yes |
| [offsite](offsite.md) | Unfinished log is shipped in parts, and the archive's key comes from the authority | Yes |
| [members](members.md) | Members change by a joint step, and a clean restart needs no full set | Yes |
| [archive](archive.md) | Each store node keeps an archive, in which lost rows are found by bisection | Yes |
| [unverified-outcomes](unverified-outcomes.md) | A record of transactions that cannot be checked is compared with the other nodes' | Yes |

### Ways of testing

| Entry | Decides | Still so? |
| --- | --- | --- |
| [measuring](measuring.md) | A TCP relay emulates the links, and what counts as a session's speed | Yes; the relay now has several processes, and [hollow-lab](hollow-lab.md) adds hollow nodes |
| [simulator](simulator.md) | The real code runs on simulated time, beside a roofline | Yes, and it now plays cells and lost servers. The coarse model is only in history |
| [checking](checking.md) | How faults are injected, and how a lost token is made to show | Yes |
| [test-queue](test-queue.md) | Tests run from one queue and reserve their cores, and how `--changed` chooses | Yes |
| [hollow-lab](hollow-lab.md) | Many servers share a process, and coordinators invent tokens, to show one part at full size | Yes |

### The first scheduler

| Entry | Decides | Still so? |
| --- | --- | --- |
| [baseline](baseline.md) | Commit `ef2c1b1` is the plain design to compare with | Only as the comparison |
| [run-ahead](run-ahead.md) | Trees grow by each node's chance, and run ahead of a stalled firm | The idea; [planner](planner.md) replaced the code |
| [odds](odds.md) | A fixed curve gives a guess's chance | No: [learnt-odds](learnt-odds.md) |
| [price](price.md) | A node's price needs no model of the hardware | The idea; [planner](planner.md) replaced the code |
| [rounds](rounds.md) | Rounds are clocked, and wait for a quorum | No: [overlap](overlap.md) |
| [slowest](slowest.md) | Sessions are paced by their `max_tokens` | No: [planner](planner.md) |
| [second-server](second-server.md) | A second server stays warm, and takes over on a stall | No: [homes](homes.md) |
| [scaling](scaling.md) | Several coordinators, and what kept the cluster below the simulation | In part: its rounds are gone |

## Measurements

| Entry | Records |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | The main job beside its limit, by phase and by machine, after each big change |
| [full-size](full-size.md) | 3,000 sessions in cells, on 90 machines |
| [five-times](five-times.md) | What limited 2,000 sessions on 480 servers, in a mesh, before cells |
| [passing-contracts](passing-contracts.md) | Contracts' waits and ten times capacity, under the gate that [admission-by-costs](admission-by-costs.md) replaced |
| [roofline](roofline.md) | A reader, top-ups and fewer coordinators each gain 2 to 5% in simulation, and none helps the slowest |
| [rivals](rivals.md) | The rival designs, each built and run |
| [engines-compared](engines-compared.md) | The Transformers back end's speed beside Transformers and llama.cpp |
| [lone-rows](lone-rows.md) | One session's products when a thread loses its core, and runs beside llama-server |
| [three-sites](three-sites.md) | What 30 ms between sites costs, and losing one |
| [real-long-contracts](real-long-contracts.md) | 30,000 tokens, parking and kills on real networks |
| [first-figures](first-figures.md) | The first release's speeds |
| [second-figures](second-figures.md) | The second release's speeds |
| [third-figures](third-figures.md) | Runs of 0.3.0, and on the way to 0.4.0 |
| [cost-of-fixes](cost-of-fixes.md) | Runs of the fixes after 0.4.0, in turn with that release |
| [round-costs](round-costs.md) | What the fixes of 0.3.0 cost in speed |

## Checks

| Entry | Records |
| --- | --- |
| [outside-check](outside-check.md) | A second checker, written from the manual alone, and its runs |
| [rerun-of-cases](rerun-of-cases.md) | The scripts of older bugs, after the fixes to 0.4.0 |
| [release-check](release-check.md) | The bugs' scripts, an upgrade from 0.3.0, and installing |
| [review-changed-tests](review-changed-tests.md) | Whether each test that 0.3.0 changed is as strict as before |
| [changed-fault-tests](changed-fault-tests.md) | The same for 0.4.0 |
| [blank-page-trials](blank-page-trials.md) | Trying to break the inventory and the archive |
| [twins-fault-check](twins-fault-check.md) | Cutting, slowing and corrupting the links between twins |
| [returning-server](returning-server.md) | Looking for the untraced pauses after a server returns |
| [overload-fault-check](overload-fault-check.md) | Killing nodes at the height of an overload, with a batch beside it |
| [slow-twin](slow-twin.md) | Why the status blamed a firm for one slow server |
| [starved-ci](starved-ci.md) | Why four tests failed on a starved machine |
| [contracts-fault-check](contracts-fault-check.md) | A model's fault check of whole contracts, and a deadlock across firms |
| [store-procedures-check](store-procedures-check.md) | A second fault during each of the store's procedures, which found two losses |
| [check-models](check-models.md) | Thoughts, votes and lasting disputes under neighbouring inputs, which found a leak and three regressions |
| [check-names](check-names.md) | Hides, names and the name search under neighbouring inputs, which found two leaks and a regression |
| [check-faults](check-faults.md) | Late probes and coarse lists under faults, and a verdict on each changed fault test |
| [check-cells](check-cells.md) | Cells, servers without numbers and guided sessions under faults, which found a dispute that could be shed and a cell that kept its sessions |
| [check-redesigned-tests](check-redesigned-tests.md) | A verdict on each test that cells, holdings, feeds, one table and admission by costs changed, which found two regressions and an open bug |
| [check-guided](check-guided.md) | Guided output with real schemas, masking and crashes, which found three leaks and four wrong answers |
| [chaos-runs](chaos-runs.md) | What each fault cost the first release |
| [deployment](deployment.md) | What went wrong in following the deployment guide |

## Bugs

Each file under `bugs/` records one cause of a bug, in the folder of the area whose tests guard it. They have [an index of their own](bugs/README.md), by kind:

| Kind | Means |
| --- | --- |
| [Losses](bugs/README.md#losses) | Something confirmed was lost or undone, or a store or backup failed its owner |
| [Wrong answers](bugs/README.md#wrong-answers) | A text or an answer was wrong |
| [Leaks](bugs/README.md#leaks) | A hidden name got out, or the wrong person got in |
| [Stops](bugs/README.md#stops) | Something crashed or hung |
| [Others](bugs/README.md#others) | Some other promise was broken |

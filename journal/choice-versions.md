# A release names the version that she saw

## The problem

At e57d2b1 a release took back the Hides that came before its request *arrived*. The gateway worked that moment out from the store's clock, its own
clock's skew, the kernel's `TCP_INFO`, retry headers and a table of earlier attempts. Seven known issues were left, and a tester (a model) found one in
plain use: release a name in a form without starting, hide it in another draft of the matter, then start the first. The name went out.

No gateway can mend that. A release that was delayed past a Hide and one that was chosen after it are the same bytes. Only the client knows, so it must say.

Two more mechanisms had grown on the first. Every session copied its choices, with caps of 32 stamps, 8 releases and 10,000 copies. And a refused
request's releases were undone afterwards, in all those copies.

## The design

- Each user has a counter. A write that changes her choices raises it, and a Hide records the new value. `POST /v1/masks` reads it in the same statement as the choices.
- A release carries `seen`, and ends only Hides at or below it. Nothing is undone: a release is her choice whatever becomes of its session.
- Choices belong to a *scope*: a matter, or a family of drafts. A session lists its scopes, nearest first, and copies no choice.
- The session's write is guarded by the revisions of those scopes. If one has changed, the text is masked again.

## What changed from the review's sketch

None of these was measured for speed. Each came from working a case through.

| Sketch | Built | Why |
| --- | --- | --- |
| One `released_through` for a term in a scope | A release ends its own scope's Hide, and names each further scope's Hide that it ended | With one number, releasing a name in Sale also freed an earlier Hide of an unrelated draft, once that was continued in Sale. She had never seen that Hide there, and e57d2b1 kept it |
| Only the Hide's own scope and the request's can free it | Any nearer scope can | A release in Lease of Sale's Hide was otherwise lost again in Lease's next continuation with no matter |
| Sessions only refer | A matter also adopts the inherited Hides that it uses | Or the next draft in that matter, with no parent, would send a name that e57d2b1 hid |
| The write is guarded by the user's counter | By each scope's revision. The counter is raised inside the write, and a new Hide is stored as "this row's revision" | A program's parallel requests in unrelated matters would all have masked each other's texts again |
| A row for each term | A row for each scope | A row is whole or missing, so one look proves a read. Detected names stay in rows, with a count, since guarding them would make every new name a conflict |
| One `seen` a request | Also one for each term | The page holds releases that were clicked at different times. The oldest version ignores her latest click, and the newest brings the bug back |
| A restore raises a generation | The version's high 20 bits are a digest of the store's lineage | Two restores from one backup would raise it to the same number. Restore needs no code. Two lineages agree once in a million |
| Sessions return a version | Only previews do | "Try another seed" needs none: it repeats releases with no `seen`, so they take back nothing |

Each session is a witness to its scopes' revisions, in another table, and a matter's sessions are witnesses to its existence. A missing or older row gives 503 `store_damaged`.
An unmasked session does not make a lost scope anew, which a first draft of this would have done.

## The Python client

It fetches the version once, before its first attempt, and writes it into the idempotency key that it makes. So a new `Client` that is given
`error.idempotency_key` repeats the same version, with no state. A caller's own key may be a repeat from an earlier run, which nobody can tell, so that
call sends no `seen` unless the caller gives one. A Hide that lands between the start of the call and the answer to the fetch counts as before the call.

## What it costs

- A program must send `seen` to take back a Hide.
- Continuations with no matter share their family's Hides. A scope for each session was considered:
  a conversation that sends the same Hide in every turn would then refer to a scope for each turn. Releases were shared too at first: see [below](#a-release-stays-in-its-own-line).
- A matter's choices outlive its last session while a continuation elsewhere refers to them. That continuation held copies before.
- A Hide no longer counts before it is answered. It did so only at its own gateway.

## A release stays in its own line

A tester (a model) played 40 seeded histories on clusters of e57d2b1 and of this design, and compared the previews of 810 pairs of parent and matter.
In 14 the new design sent a term that the old one hid. Mostly a continuation with no matter had released it, which freed it for the parent's other continuations.
For a detected name that took no `seen`, so an unchanged program that branches a conversation would have sent it.

A release that changes anything now founds a family, whose further scopes are its parent's. One that is repeated in every turn changes nothing, and founds none.
The cost: "Try another seed" on a continuation that took back its parent's Hide hides the term again, and first shows her that, as it does when the parent has a matter.
Three places still differ, all in one history: a release in one matter ends another matter's Hide for every draft in the first, where e57d2b1 had kept a copy.

Stores of 5b9b6e0, 4306bb9 and e57d2b1 with those histories were upgraded, and their backups restored. No place sent a term that its release had hidden. In 108, 73 and 10 places more was hidden.

## Migration

Schema 7 has the first step in Python. It reads the old version, and its writes run in the same transaction as the rest, so there is no half-converted store.
A Hide stands unless every one of its stamps was taken back by a release that was not refused. An old session's copies that its matter does not speak for become
a scope of that session's name. Stored requests are not rewritten. Matters' keys are now given there too, and no longer on each masked request.
On SQLite and a busy machine, one run of all of schema 7 took 55 s for 100,000 made-up sessions of 7 KB, each with 10 choices.

The requests of 0.1 have no digest, and cannot be given one: what was stored does not say whether the seed was asked for. `idempotency.py` still compares them field by field.

## Tests

`tests/store/test_choice_orders.py` plays seeded requests that come late, twice and after a restore, over two matters and any number of families, with deletions.
Its model has no versions: a release holds the set of Hides that existed when she chose it.

It passed on 60 seeds; three are kept. One seed first failed by a fault of the model, which took a release for up to date although the matter had since adopted
a new spelling of the term. With one spelling a term that seed passed, and the model now counts adoptions. Four faults were put in, one at a time:

| Fault | Seeds of 3 that failed |
| --- | --- |
| `seen` is taken on arrival, as at e57d2b1 | 3 |
| A repeated Hide makes no new version | 3 |
| A matter adopts nothing | 3 |
| A version from before the restore counts | 1 |

`tests/upgrade/test_choices.py` has two releases store choices, and compares what is sent after the upgrade and after a restore.

## LangChain's old format

With `output_version="v0"` it passes an output's id back only if the response's id starts with `resp_`, so the next turn referred to nothing and went unmasked.
A prefix had been turned down because a response's id is promised to be its session's. The way out is to put the prefix in the session's own id.
With `langchain-openai` 1.8.11 on a running cluster, the second turn was masked in all three formats, whether the first was streamed or not.

No id helps text that is copied without one, as in a chat. So the operator can have all of a user's or a firm's requests masked. The rule is read in the statement
that checks her key, so it costs no round trip and holds at every gateway at once. `mask: false` is overruled and not refused, so that her programs go on working.

# Guided output

**Problem.** Review is work for programs, and programs need a typed object. All 13 ways of asking for one, in six common libraries, got a 400.
By prompting alone, three tuned adapters of SmolLM2-135M gave JSON with the right keys 0 times in 12, a bare label 0 times in 200, and a forbidden "shall" 15 times in 20.

**Decision.** A gateway compiles a constraint once, to an automaton over bytes in a format of our own, and stores it in the session's settings. Each firm derives the allowed tokens from it, and applies them before `top_p` and ranking. [The rule](../docs/decoding.md#8-rule-4-constraints) has the details.
It needed no table and no migration: checksums, backups, restores and deletion already cover the settings.

## Why the firms apply it, and derive it themselves

An offline study ran five constraints over 5,955 nodes of the stand-ins, before any of this was built.

- Of 882 nodes with a real choice, first lists left 115 unproven if only the coordinator applied the constraint, and 1 if each firm did. Cut-offs otherwise bound tokens that can never win.
- At `top_p` 0.9, applying it afterwards left no token at 342 nodes.
- Sets of tokens sent for each node would break the cap on disclosure: 334 disjoint ones listed all 31,998 tokens of one position. So the digest is among the terms by which disclosure is counted.
- Three releases of llguidance agreed on one path of 42 tokens, and xgrammar differed from them at 17 positions. So no library may define a stored text.

No step gives a row more mass than its allowed tokens had, or a firm that finds them all absurd would have its full say. A plain reconstruction then needs that mass, which the coordinator lacks. Sending it would have changed the proof, the ties and the wire.
So each firm rebuilds and rounds its own row, and the coordinator proves an exact blend of those. It gained two kernels: one refuses a list with a forbidden token, and one decides a node whose lists are all empty.

A back end's `select` takes one list of bans for a whole pass. A field added to its batch would have been ignored in silence by every back end that exists. Guided passes go to a new method instead, whose default uses only `rows`.

## The compiler

The plan was to take it from a library. We ran 1,000 random schemas of JSONSchemaBench's MaskBench (Geng et al., 2025), with their valid and invalid instances as `json.dumps` writes them. A library had 3 s for a schema, and ours 6 s.

| | Right | Refused or too slow | Rejects a valid one | Accepts an invalid one | Gives out what it made | Adds to an install |
| --- | --- | --- | --- | --- | --- | --- |
| llguidance 1.11.0 | 853 | 145 | 2 | 0 | Nothing: only a matcher | 8 MB |
| xgrammar 0.2.9 | 915 | 3 | 42 | 40 | A grammar | 17 MB, and PyTorch, Transformers and Triton |
| outlines-core 0.2.14 | 595 | 209 | 100 | 96 | A pattern, so no recursion | 5 MB |
| Ours | 872 | 50 | 78 | 0 | | `jsonschema`, 3 MB |

None both gives out its result and accepts no invalid instance. We next tried outlines-core for patterns alone, since its index over 256 one-byte tokens is an automaton of bytes. It raised on anchors inside a pattern, on dead states, and on any pattern that matches the empty text.
So the compiler is ours, in about 1,600 lines. `jsonschema` checks a schema and filters listed values, `referencing` resolves references, and Python parses patterns. Only the automaton is stored, so a library can replace the compiler later.

The median schema takes 0.02 s and 1.2 kB, and the 99th percentile 2.1 s and 27 kB. Most of the rejected instances that we read have a key that the schema does not name. We write none unless it says so, since a weak model otherwise invents keys until `max_tokens`. The others have their keys in another order.

**The format** is deterministic, with a stack and one counter.

- A plain automaton cannot hold recursion, and needs about 20 states for each character of a `maxLength`.
- Sets of stacks at run time would put a bound on ambiguity into the frozen rule. Instead rivals under `anyOf` are copied in while compiling, until the text tells them apart. A union that stays ambiguous is refused.
- Each state has the highest count and depth from which its rule can still end, and uses only bytes that are a token by themselves. So no text meets a dead end.
- Bad words, a thought, tools and placeholders are all compiled in. The format knows none of them, but for one flag.

**That flag is for bad words.** Banning the letters would make `per` forbid "person". Banning only the whole word lets a model write " shall", and then forces it to add a letter. So a token may pass through the word, and may not end on it.

**White space is fixed**, as `json.dumps` writes it. Any choice would cut forced runs in two.

**Forced bytes have one split**: the longest token, unless one reaches beyond them. That needs no tokenizer, so a firm can do it alone.

## Masking

A constraint's words are masked as further texts after the prompt, so the prompt's placeholders stay as they were. A name that is put back could break a length or a pattern. Counting each placeholder at its real length would tell the firms that length, and refusing such schemas would refuse most of Pydantic's.
So such a string holds a name only as its whole value, if the name fits. The firms learn one bit for each placeholder and field.

## Speed

`enbanc bench peak --lanes 100 --warm-up 6 --window 15 --limit 5 --seed 11`, on three firms of one server with the costs of `large-models` and no stalls, on four cores of a busy machine. One run each (measured). The schema is an array of at least 100 findings with five fields, so no session ends early. No compared session differed from the reference.

| | No schema | Sets kept by the whole stack | By as much as a token reaches |
| --- | --- | --- | --- |
| Tokens/s in all | 2,279 | 2,168 | 2,481 |
| Median | 25.1 | 22.8 | 26.0 |
| Slowest 1% | 20.4 | 11.9 | 14.9 |
| Bytes up, and down, for a token | 76, 52 | 40, 42 | 42, 42 |
| Nodes scored for a token | 2.26 | 1.49 | 1.52 |
| Cores of the workers, coordinator and drafter | 0.36, 0.35, 0.52 | 1.07, 0.51, 0.63 | 0.50, 0.35, 0.42 |

Each item of the array has its own state to return to, so at first no two items shared a set of tokens, and each set takes a walk over the vocabulary.

**The slowest 1% miss their floor, and we have not found why.** Two guesses are untested: the drafter still spends a pass on each forced token, and copied guesses ignore the constraint until they are added. The full 24 firms were not run.

A user's cache of compiled constraints is her own, or its speed would tell her what others had sent. With thousands of users on one schema, an interpreter for each would have cost more than the text. A fork of a loaded parent replaced it.

## What the tests found

- The first schema property test wrote `[1, ]`: the node that repeats an item was the one that could close an empty array. The public instances had not shown it, since they are all well-formed JSON.
- Every chat roster has marks for a thought, even if its models never think. A network that began with a blank was then bound to open a thought, and never closed it. Only models that think may now open one, and with no blank before it.
- Twice as many kinds of sampling doubled every brief to the drafter. The guided kinds are now sent only while a session has a constraint.

On two copies of SmolLM2-135M-Instruct and on the stand-ins, `openai`, LangChain, instructor and pydantic-ai each got a typed object, in all eight ways that we tried. The small model had the right law and days in seven. Told to repeat a sentence with "shall" forbidden, it wrote "The Buyer pays and the Seller delivers."

No fault test was removed or changed.

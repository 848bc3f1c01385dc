# Masking clients' names

Every precedent went to 23 rival firms word for word. Masking landed in 172aa39; docs/masking.md has the figures
on held-out contracts. This is how it was chosen.

## What finds the names

It had to install from PyPI or the model hub, stay out of a worker's install, and fit a gateway's 1 GB.

| Option | Result |
| --- | --- |
| Patterns alone | Found 8 of 413 company mentions and 2 of 8 people in the held-out passages. Clauses use short names, with no "Inc." |
| spaCy or Presidio | spaCy's models are not on PyPI, and its hub copy could not be fetched. Not measured |
| DistilBERT-NER on ONNX Runtime | The ONNX file could not be fetched, so it could not be tested |
| The same on Transformers | Needs PyTorch in every gateway. Not measured |
| The same in 20 lines of NumPy | 700 tokens/s a core at 128 tokens, 280 MB resident |
| **The same in 8 bits on CTranslate2** | 3,400 tokens/s, 135 MB resident |

CTranslate2's own converter needs PyTorch, so `convert.py` fills in its specification from the safetensors file. That peaks at about 560 MB,
so it runs once, in another process.

## The model alone is not usable

It learned from news, and takes a contract's capitals for names. With a threshold of 0.3 and only a list of roles to spare, words such as
"You" and "Warranty" became parties in most of 25 software licences. My guess that the danger was missed
names was half wrong: hiding "You" spoils every sentence. The rules were worked out on 22 invented passages and 50 licences:

- An unusual word is a name from a chance of 0.2. An ordinary one, such as Apple, needs 0.9, no article before it, and not to be a heading.
  "Ordinary" means that its stem is in the model's own vocabulary in lower case, so no dictionary is shipped.
- Text in capitals is shown to the model in ordinary case.
- Places stay, since a clause needs its governing law.
- One detection is enough: every other occurrence is found by spelling, as are "Acme" from "Acme Widgets Ltd" and "Roe" from "Jane Roe".

The held-out passages were labelled and run once, after the rules were fixed. They showed needless placeholders that a longer list would cure
("Disclosing Party", "MNDA"). Those were left, since the figures would then no longer be held out.

## What is stored

`prompt_text` keeps the real words and `masking.prompt` the masked ones. The reverse would have saved a copy of the prompt, but then previews, search,
exports, idempotency and `clause_start` would each have to remember to reveal. This way only the audit knows of both, and output is
revealed in one place, `Catalog.text_stream`.

Each spelling has its own placeholder, so revealing is exact and the audit can demand it. I first revealed only bracketed
placeholders, which made the stream simple. The first draft on SmolLM2-135M-Instruct began "Party 1 must pay". In 32 sessions, 41 of 111 uses
of a known placeholder had lost their brackets, so bare ones are revealed too, unless a figure goes on ("Amount 1,000").

A matter's terms could have been read from its latest session, with no table. Deleting that draft would then silently unhide a term in the next.
They have a table, and a trigger empties it with the matter's last session.

## Failing closed

A gateway without the model refuses to mask. Falling back to patterns would have looked like masking while 98% of company names went through.
Detection's cache is by user, or its speed would tell one lawyer what another had pasted.

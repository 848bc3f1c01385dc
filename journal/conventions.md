# Whose BOS, EOS and chat template

## The problem

Three faults had one cause. The first release packed `config.json`'s BOS and first EOS into the tokenizer's bytes, and
required those bytes to be equal across a roster.

- SmolLM2's tokenizer adds no BOS, and we added one. Greedy text equalled Transformers' for 0 of 4 openings.
- Only one EOS ended a session. The others were banned, so a Llama 3 or Qwen chat model could not end its turn.
- SmolLM2-135M and its Instruct model have the same `tokenizer.json`, to the byte, and were refused as different.

Stored sessions had to keep their tokens, so old rosters had to keep the wrong BOS.

## Options

| Option | Why not |
| --- | --- |
| Fix the packing, and let fingerprints change | The model's fingerprint hashes its vocabulary. Every old roster would lose all its firms at the upgrade |
| Have each worker offer an old and a new edition of a folder | Every firm then offers two models, and `rosters add` and `roll-out` would need a fingerprint each time |
| Put the conventions in each offer, and merge them at the gateway | A template is code, and holds a system prompt. One firm could bring one into a roster whose other firms have none. It would also travel in every status report |

## The design (0fd40c6)

A stored tokenizer still holds the conventions, and a roster still names one by its hash. Two things changed.

A model only has to share the roster's *splitter*, the tokenizer without its conventions. The coordinator sends a worker the
roster's bans when they are not the model's own. The operator chooses the conventions by choosing the stored tokenizer.

A model's fingerprint goes on hashing the vocabulary in its first form, although nothing else uses that for new rosters. That
is sound, since conventions change no probability. New fields of `Vocabulary` are left out of every hash while they have their
defaults, which keeps roster ids and the stand-ins' checksums.

I nearly missed the probes. Their digest is pinned in the store for each fingerprint, and is drawn from lists, which depend on
bans. Unbanning a second EOS would have had upgraded workers refused for "scoring the probes differently". Probes now ban every
EOS but the first.

I checked it by starting a cluster with the first release on two tiny models with two EOS ids, stopping it with two sessions
open, and starting this version on the directory. Both sessions finished with the tokens of the old release's reference.

## Users' text in a template

Transformers renders the template to a string and then looks for control tokens in it, so a user who types `<|im_end|>` gets
one. I considered three ways round that.

| Way | Fault |
| --- | --- |
| Remove or escape control tokens' names in each message | `<\|im_` in one message and `end\|>` in the next still join, and so does a name that the template lowercases |
| Split the rendered text at the template's tokens, and encode each piece | Tokenizers that put a space before only the first piece, or strip spaces round a token, give other tokens than Transformers |
| Mask, render, alias | Chosen |

Every character that begins or ends a control token's name is masked in the messages by an unused private-use character. Any
name in the rendered text is then the template's. It is replaced by an alias with a random secret, which the tokenizer knows as an
added token with the same flags. The masks are undone and the whole is encoded once. The cost is that a template cannot look
for `<` or `>` inside a message, as Qwen3's does to drop earlier `<think>` blocks. No Qwen model was available to try.

## Tokenizers that lose text

A SentencePiece model without byte fallback turned "€" into its unknown token, which spells nothing. Refusing to load such a
model would have closed its old sessions. So it is refused only for new rosters, and every prompt is checked at submission: if
its tokens do not spell it, apart from spacing and composed accents, the error names the character.

# A folder means what it means to Transformers

At 5b9b6e0 `worker check` asked only whether a model repeats itself. Four kinds of folder repeated themselves and were wrong: whole weights beside
an adapter, special tokens declared outside the base's `tokenizer.json`, templates that treat the assistant's last message differently from the
generation prompt, and bidirectional attention.

## The check now has an outside judge

Naming each fault would leave the next one unfound, so the check also runs the network in Transformers, with its own attention, and compares
three rows. It costs a second load, and only in the check. Bidirectional attention is still refused at load, since a worker may start unchecked.
The rule is the one that Transformers' default attention uses (`is_causal`). Running two tokens in eager mode would miss Gemma, whose eager path masks causally whatever its flag says.

## Declared tokens

We read the files ourselves, since the operator's machine has `tokenizers` but not Transformers, and since Transformers 5 may rebuild the splitter from the class's name.
A declaration that repeats `tokenizer.json` changes no fingerprint, so ordinary folders keep theirs. There are two deliberate differences:

- An ordinary token that is named as padding, such as `!`, stays text. As a control token it could be neither typed nor written.
- A token whose declared id belongs to another is refused. Transformers silently gives it a new id, which the weights never saw.

## Where the rendering's version lives

An audit renders the messages again, so the old rendering has to stay. Its version could go in the session or in the roster's tokenizer.
In the session, every roster would be mended at once, but one body on one roster would give two texts, and `enbanc reference` could not replay an old conversation.
So it is in the tokenizer, and an operator adopts the new rendering as any other convention. Even defining `strftime_now` had to wait for that, since templates test whether it is defined.

We compared token ids with `apply_chat_template` on the 220 distinct templates in TRL's package. These are the numbers that differ:

| Conversation | 5b9b6e0 | Now | Refused by both, now |
| --- | --- | --- | --- |
| One instruction | 17 | 0 | 2 |
| With a system message | 13 | 0 | 8 |
| The assistant has begun | 111 | 0 | 10 |
| The same, with blanks around its words | 140 | 0 | 10 |
| An earlier answer holds `<think>…</think>` | 83 | 0 | 4 |

Nobody had reported the last row. We mask `<` and `>` in messages so that they cannot spell a control token, and that hid `</think>` from templates that cut old thoughts out.
A tag that the template's source names is now left unmasked, unless it is part of a control token's name.

# A prompt's trailing space

## The problem

"The Licensee shall " continued with "600 Amphitheatre Parkway" over HTTP: 38 of 40 seeds began with a digit, against none without
the space. A word's token carries the space before it, so in the training text a lone space token comes only before a number. The page
and the command line each trimmed prompts, in two languages, and the API and the reference did not.

## Options

| Option | Why not |
| --- | --- |
| Trim the prompt and leave the output alone | A client that prints its own prompt and then the text gets "shall  not". Every OpenAI client does that |
| Token healing: drop the last token, and allow only tokens that start with it | It constrains the first token, so it is a new decoding rule that the proof, the workers and the reference would all need. It also gives other tokens than the prompt without the space |
| Trim the tokens, keep one space in the prompt's text, and drop the output's first space | Chosen, in 34a1fd8 |

The choice is one flag in the session's settings, false for all that were stored before, so those read as they did. Its flaw was an output
that starts with a comma: "shall " and ", at once" left the space that the lawyer typed.

## Rule 3: drawing the first token again

That flaw was no corner. "The Supplier shall indemnify the Licensee " read "Licensee 's breach" or "Licensee . To" under 3 of 12 seeds (WRONG-28).

| Option | Why not |
| --- | --- |
| Give the models the space | The digits come back |
| Show the prompt without its space when the output brings none | An OpenAI client prints its own prompt, space and all. Only other tokens can mend that |
| Mask the first token at the firms | Every back end's lists would change, and released workers could not serve such a session |
| Mask it at the coordinator alone | If a firm's best 96 tokens all lack a space, as is likely in Chinese, the cap leaves the token unproven and the session fails |
| Replace a first token that lacks the space with a lone space | The digits come back for those sessions |
| Draw the first token again until it starts with a space | Chosen, in 5e09383 |

Only the last was built. Drawing again is rejection sampling, so it gives healing's distribution while the temperature is unchanged, and each draw is a token like any
other: the proofs, caps and protocol stay. The engine queues the session afresh with another seed, as when it gives way. A new owner starts the draws over and gets the same token.

A greedy session would draw one token for ever, so the temperature rises by eighths to 1. From the sixth redraw that also exceeds the default 0.7. After eight, the token is a lone
space, which is what vLLM would have sent.

Measured with the reference, on 200 runs of 30 words of held-out licences, each ending in a space:

| Firms | Temperature | Drawn again | Ended with a lone space | Mean redraws |
| --- | --- | --- | --- | --- |
| Three stand-ins | 0.7 | 23 | 4 | 0.36 |
| Three stand-ins | 0 | 25 | 6 | 0.66 |
| SmolLM2-135M-Instruct | 0.7 | 19 | 4 | 0.37 |
| SmolLM2-135M-Instruct | 0 | 26 | 8 | 0.83 |

On a cluster of three stand-ins (25 ms round trips, passes of 20 ms and 60 µs a token, a busy machine), four tokens after a prompt of 1,978 took a median of 0.24 s in 21 sessions
that kept their first draw, and 0.34 s in 19 that did not (worst 0.56 s). A redraw borrows its own reading from the prefix cache, which is not counted in `cached_tokens`.
A back end that shares no prefixes reads the prompt again for each draw, and a full coordinator queues the session again.

What was given up: a redrawn session has other tokens than the prompt without its space, so its `prompt_token_ids` do not replay it. Its text does.
Stored sessions keep rules 1 and 2, with their tokens and their text. I first thought that their ids were replay enough, but an upgrade test
replays a conversation, which has only its messages. So a request can now name its `rule`.

## Wrong guesses

- **A blank prompt can be refused.** A test of the promises sends a single space, which the release accepts. It stays a space.
- **Normalising is cheap.** CPython sorts a run of combining marks by insertion, so a body of alternating accents would hold the
  interpreter for a time quadratic in its length. Runs of 64 symbols are left as they are.
- **The reference can replay a stored session from its text.** Not once it tidies. Sessions now show `prompt_token_ids`, which are never altered.

## Chat

A reply that the client stripped cannot be told from one that continues a word. "shall" + "not" is common and "indem" + "nify" is not, so
a space goes in unless punctuation binds the two. Looking the reply up among her sessions would be exact, but would make a
prompt depend on her history, and the reference could no longer reproduce it.

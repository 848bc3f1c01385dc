# Resuming a stock client's stream

The Responses API resumes after a `sequence_number`. A gateway keeps nothing, and commits fall differently for each reader,
so a number that counted one connection's events would mean nothing to the next gateway.

| Option | Verdict |
| --- | --- |
| Store the events | A second record of each session, to keep, back up and erase |
| One event for each commit, numbered by its last token | Few bytes, and resuming is right. But numbers have gaps, and the same number carries different text on a replay |
| One event for each token | Chosen, in 066771e. The stream is a pure function of the session. A test resumes after every number and compares whole events |

The price is 206 bytes a token (measured over 200 stand-in tokens), against one frame for each commit on the other routes, and a resumed stream decodes from the first
token. The closing events need the whole text anyway.

## What only the real clients showed

- The `openai` package's chat accumulator raises `IndexError` if choice 1 speaks before choice 0. With `n` above 1 a stream now
  opens with an empty chunk for each choice, in order.
- Its strict validation requires `cache_write_tokens` in a response's usage.
- It raises on a stream's error only if the data has an `error` key, which OpenAI's documented `error` event lacks. Ours has both shapes.
- LiteLLM does not recognise an overlong prompt by our error's code, only by phrases. LangChain takes the code on a 400, but on a 413 needs another phrase. One sentence holds both.

## What the agent frameworks showed

Both were run against three stand-in firms, at 5b9b6e0 and after b00f34f.

| Client | Before | After |
| --- | --- | --- |
| Vercel's `ai` 6.0, three turns | 400 on the second. It sends our own output back as an `item_reference` | All three, streamed or not |
| `openai-agents` 0.30, 40 default runs | 32 raised, because it takes `incomplete` for a failure | None raised. The longest had 7,024 tokens |
| The same, with `previous_response_id` | The instructions stood twice | Once |

The default length is now whatever the operator's limit and the context allow, as at OpenAI. Calling a cut-off text `completed` would
have pleased the client too, and hidden a cut-off clause. The other routes keep 512, which programs rely on.

To drop instructions later, a session must know where they end. `clause_start` could have said so with no new field, but a native session's
precedent would then have vanished from its continuation, and it means nothing for messages. So a session stores their length.
Those of 5b9b6e0 have none, and their instructions stay in the conversation.

A referred item's text holds the real names. Without a parent to take masks from, it would have gone to the firms in clear.

# The drafting page

The page landed in d6c8ba0. Only the provenance route and the export's tables were measured against an
alternative; the other choices below were made by argument. Timings are in docs/client.md.

## Two fields, one prompt

The models continue text, so the form asks for a precedent and opening words and joins them with a blank line.
After a reload, the page and the export must know where the precedent ends, or a pasted clause from another
matter ends up in the Word file.

| Option | Why not, or why |
| --- | --- |
| Split at the last blank line | Wrong after "Edit and continue", whose opening has paragraphs of its own |
| A marker in the prompt | The models would read it, and it would change the text |
| Keep the split in the browser | Lost on another computer, and unknown to the export |
| **A `clause_start` field on the session** | One integer. It counts code points, so the page converts from UTF-16 |

"Try another seed" makes a sibling, not a child. So on the page a parent always means that the opening
came from another draft, and the provenance note can say that it may hold generated text. We do not trace
carried-over words back to their tokens: after free editing that would be a guess presented as a record.

## Provenance by text

A reader selects characters, but provenance is by token, and the browser has no tokenizer. The ends of commits
would serve while streaming, but not after a reload. The gateway therefore gives the spans with their text,
and names each firm once.

| 4,000 tokens, 24 firms, servers changing at every token | Bytes | Time to fetch |
| --- | --- | --- |
| `/provenance` | 8,890,901 | 42 ms |
| `/passages` | 399,533 | 21 ms |

Text held back for a stop string is released with later tokens, so cutting by released text would credit it to
the wrong servers. The route decodes with no stop strings and then cuts to the real text.

The generated text is one text node that is only appended to. Offsets need no mapping, and a selection
survives the next commit.

## Streams and keys

`EventSource` cannot send a header. A key in the URL reaches proxies' logs, and a cookie would need CSRF
defences in an API that has none, so the page reads the stream with `fetch`. That also lets it see heartbeats,
and give up on a connection that is open but dead. The cost is that scripts can read the key, so the
policy allows no outside or inline script and no Trusted Types policy: the browser refuses any string as markup.

## What the screenshots showed

- The buttons sat under the text, so Stop moved away as the draft grew. The sheet now fills the window from the start.
- The underlined opening looked like a link, and server `0` read as "no servers". They are now plain blue and `#0`.
- With 24 firms the provenance note spilled onto a second page.
- In the edit form a long clause pushed the button out of view.

## The export's cost

The first fix for the spill gave every cell a paragraph style. That took the export of 4,000 tokens from 57 ms
of CPU (7d838b6) to 131 ms (9715f46), because python-docx searches all styles at each assignment. Direct
formatting brought it to 55 ms (9f98360). These are medians of 21 interleaved runs; run one after another on
the busy machine, the first had looked like 93 ms. The rest is mostly the same for any length, and runs in a thread.

Exports also grew a gateway by 5.5 MB each. A python-docx document is a reference cycle of about 300 objects, so with the
gateway's high threshold the collector rarely ran, and it cannot see lxml's memory. Emptying the parts after saving leaves 0.3 MB until
the next collection (c5a36f4; 50 exports with the collector off).

## Tidying

The page once tidied prompts itself, and dropped the line break after a heading. The gateway now does it for every interface (34a1fd8).

## Signing out

A storage event reached only tabs that used the remembered key. A broadcast would reach the open ones, but not a tab that is asleep, closed and
restored, or at another site. So each tab holds a copy of a random mark in local storage, and trusts its key only while they match (0c22e75).
The body is replaced before any request, since a reload leaves the old page on screen for as long as the gateway is frozen.

## Staying in view

Following the end of the page failed whenever the provenance or the history lay below the text. The page now measures the clause's last line
against the buttons, which stay at the foot of the window together with every refusal (b449e21). Disabling a busy button dropped the focus, and did not
stop a double click, whose second half landed on the next draft's button. Buttons are now only marked busy, and second clicks are ignored everywhere.

## Revisions

A revision is the conversation "the clause; revise it", so the original is the assistant's previous message and no new field is stored. The gateway draws the
redline, since the export needs the same one.

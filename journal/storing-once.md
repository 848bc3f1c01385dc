# A contract is stored once

**Problem.** Each session's row held its whole prompt. With 128,000 tokens allowed, every clause added 973 kB to SQLite, unmasked, and a list of
25 such sessions took 304 ms (`b5b56aa`, `tests/gateway/lengths.py`). The aim was under 10 kB a request, with erasure and repair as sure as before.

## Options

Only the last was built. The figures of the others are sums.

| Option | Verdict |
| --- | --- |
| A delta against an earlier session | Deleting that session must rewrite all that depend on it, also during a restore |
| A delta against a shared base text | The base keeps a deleted session's own words, such as a passage that she then edited out |
| Store only tokens, and derive the texts | The store would need every old tokenizer and masking rule to give a word back |
| Chunks by content, with a row or a digest for each use | 1,000 chunks cost 8 kB in short digests alone. Chunks large enough to avoid that make an edit cost over 10 kB |
| The same as a Merkle tree, or with reference counts | An edit rewrites a path of links in each field. A count does not survive a lost row, a repair or a partial copy |
| **Chunks by content, in packs, with a bitmap for each session and pack** | Chosen |

The chunks that one session adds are a pack, with a random id, and never change. So any copy can mend them, and undeleting cannot collide.
A session holds only chunks that it contains whole. So every stored byte belongs to a living session, and erasing the unheld chunks erases exactly what it should.
A tombstone's trigger does that, so retention and restores needed nothing new. The inventory repeats each bitmap, so one lost row frees nothing.

A new session looks up her chunks by digest, then writes under her lock, on condition that they are all still there. Deletions take the same lock.
A read takes two statements. If the parts do not match their digests, a tombstone means that it was deleted meanwhile, and anything else is damage.
Digests are salted with the user's id. Old sessions were not converted: they have the form that short prompts still have.

A chunk of real text carries its own distinct words, and the indexer keeps with the session only those that its chunks lack. So the index is
complete whatever a chunk's words are. The price is that a search goes through each session's chunks: 72 against 8 ms to rule out 25 sessions of 128,000 tokens.

## Sizes

Bytes of rows that a request adds, without indexes, over 60 contracts of 20,000 words sent as masked messages with 499 masks:

| Chunks, bytes | First request | Words added: median, most | Five words inserted: median, most |
| --- | --- | --- | --- |
| 640 to 2,000 | 306,000 | 4,500, 6,700 | 8,300, 11,000 |
| 384 to 1,536 | 315,000 | 4,200, 5,700 | 7,000, 10,300 |
| **The same, cut at spaces** | 315,000 | 4,000, 5,500 | 6,800, 10,200 |
| 256 to 1,280 | 322,000 | 4,000, 6,200 | 6,400, 8,400 |

The smallest would mean a quarter more rows to look up for every request. PostgreSQL grew by 11.5 kB a request before a vacuum, and 8.6 kB after.
The threshold of 4,096 tokens is just above the longest prompt of `peak`, which therefore runs no further statement.

## Reading less

A whole read doubled, from 26 to 51 ms, so reads now say how much they need. Lists fell from 304 to 13 ms, and opening a stream from 11 to 2.
The prompt of such a read raises if it is asked for a token that was not read. Its texts are merely empty, and that nearly went wrong:
masking began to use its source's masked text while this was being written. Hence `Detail.MASKING`.

The worst figure was not the store's. A search spent 0.28 s on each match in 100,000 tokens, nearly all in Unicode normalisation. Folding only what is not ASCII made that 0.06 s.

## Time in the gateway and the store

`python -m tests.gateway.lengths [postgres] [mask]` sends five contracts of each length to a real gateway over HTTP, with no firms behind it.
These are medians in ms, on SQLite unless stated, from a 32-core machine with a load average of about 50. Runs differ by a factor of two or more.
Starts and reads return the whole prompt. The last row includes 100 tokens of output and all indexes, on PostgreSQL after a vacuum.

| Operation | 1,000 tokens | 10,000 | 128,000 | 128,000, PostgreSQL | 128,000, masked |
| --- | --- | --- | --- | --- | --- |
| Start, new text | 24 | 85 | 864 | 963 | 46,178 |
| Start, text sent before | 18 | 39 | 245 | 333 | 725 |
| Read | 7 | 16 | 51 | 111 | 78 |
| Read, no prompt | 6 | 3 | 3 | 38 | 7 |
| Stream | 2 | 2 | 2 | 24 | 9 |
| Export to Word | 68 | 101 | 101 | 233 | 90 |
| Start, edited text | 22 | 39 | 186 | 387 | 1,244 |
| List 25 | 6 | 11 | 13 | 72 | 89 |
| Search, no match | 4 | 7 | 72 | 124 | 101 |
| Search, 25 matches | 23 | 200 | 1,203 | 1,568 | 1,329 |
| Delete | 12 | 11 | 24 | 81 | 34 |
| kB that such a start stores | 13.9 | 7.9 | 8.6 | 8.6 | 8.7 |

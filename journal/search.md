# The search index

## The problem

Search missed six kinds of text. Four were spellings: a curly apostrophe, decomposed accents, a soft hyphen and a
trailing comma. The other two came from who wrote the words. The prompt's were saved at submission, and the
output's by whoever ended the session, with a space between. So a word across that seam was cut in two, and a
retired roster, whose sessions a trigger ends, saved none. A search also read every one of a user's sessions
in one statement, on the connections that key checks use.

## Who indexes

Old sessions hold their output only as tokens, so no SQL migration could mend them. A gateway's chore now reads
every ended session that lacks words. That one path serves new sessions, upgraded stores and restored backups, and
it took the text off the commit path. A search reads whole any session that is not indexed yet, so the chore's lag
costs time and never a result.

## Which index

Only the last option was built. The others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| FTS5 and a GIN index on words | They match whole words or prefixes, and search already matched inside words, which Chinese and German need. Both keep a deleted session's words in the index for an unbounded time. Two dialects |
| The same on trigrams | About a thousand index entries for each session, written through the log that commits wait for. PostgreSQL's needs an extension |
| A table of postings | Hundreds of rows for each session |
| A Bloom filter for each session | A kilobyte a session is nearly as much to read as its words |
| A Bloom filter for each 64 sessions of a user (`e66179e`) | 128 bytes a session, one write for 64, the same SQL on both databases, and nothing legible left after a deletion. A user with few sessions has no filter and needs none |

## Measured

One user, 20,000 sessions of 490 prompt and 410 output tokens of licence text, medians of nine calls in one process,
on a 32-core machine with a load of about 40. Milliseconds.

| Query | `34a7c3e`, SQLite | `d70f18e`, SQLite | `d70f18e`, PostgreSQL 15 |
| --- | --- | --- | --- |
| A word in no session | 115 | 18 | 31 |
| A word in one | 114 | 22 | 31 |
| A common word, 51 results | 3 | 43 | 68 |
| Two common words run together | 181 | 190 | 817 |

A common word got slower: the filters are read first, and each result is decoded to find its passage. The last row is
the filter's worst case, since every block has all of the word's runs of four letters. It is cut into statements of 256 rows,
which is what protects other users ([shares.md](shares.md)).

The migration took 1.3 s, and indexing 0.9 ms of processor time a session. Before indexing, a search that found
nothing took 5.1 s. The file was 9,489 bytes a session before and 9,585 after.

## With the inventory

A search for a word that is in none of a user's 10,000 sessions spends 25 ms in SQLite and 70 ms in PostgreSQL, much of it proving that none is lost. These are medians on a busy 32-core machine.

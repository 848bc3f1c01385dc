# Clauses that end

In a pilot with fine-tunes of a 135M model, one session in 32 stopped by itself and half looped. Three things answer that: penalties (rule 2),
`stop_at_clause_end`, and example adapters that learn whole clauses with their EOS.

## Where the penalty goes

| Option | Verdict |
| --- | --- |
| Each firm penalises and renormalises its own row | Not built. The normalisers would change the firms' weights, so it is not OpenAI's penalty on the blend |
| Only the coordinator applies it | Not built. Firms would list the very tokens that are penalised, and the proof would live on follow-ups |
| A float factor on the score | Not built. A second rounding can order two equal products differently at a firm and at the coordinator, which `uniform`'s search for the luckiest unlisted token relies on |
| A whole number of the noise's steps | Chosen. The boost stays on its grid, a firm's score stays exact, and the proof needs no new argument |

The limits come from the wire. A cut-off spans 2^-16 to 2^112, and a negative penalty times a count of thousands would overflow it. So the factor stops at 2^±32 and the boost at 2^70.

A positive penalty only lowers scores, so the sweep's bounds and the n-gram's search for lucky tokens hold unchanged, and only the exact scores differ.
A negative one can lift any token of the output, so that position takes the whole row.

| A stand-in's list, least CPU time of 150 batches, twice, on a busy machine | µs |
| --- | --- |
| Before (8f88edc) | 9.5, 8.8 |
| Rule 1, after (64e90da) | 9.1, 7.4 |
| Frequency 0.2, after 300 tokens of output | 10.8, 9.8 |
| Frequency -0.2 | 111, 158 |

Firms count the output into a table for each position. The coordinator has few candidates, and scans the output for each.

One wrong turn: the function that returns a node's output counts no references, and a kernel that does count them freed the trunks' memory through it.
The seeded test of engine against reference crashed at once. Only lean kernels may call it.

## Drafts

The drafter ranks under the penalty, and then rounds it into the masses of its list, so nothing downstream needs the output again. The partial blend does the same to its copy of a firm's list.
With three stand-ins and the distilled drafter, over 16 sessions of 400 tokens:

| Frequency | Accepted, drafts blind to the penalty | Accepted now | Follow-ups | Entries a list |
| --- | --- | --- | --- | --- |
| 0 | 89.0% | 89.0% | 9 | 8.9 |
| 0.2 | 80.5% | 87.0% | 11 | 8.5 |
| 0.8 | 70.1% | 84.0% | 15 | 8.8 |

Copying from the session's own text is still blind to it.

## The end of a clause

A stop string will not do. `\n\n` ends a draft at its heading or before its list, and `.\n\n` eats the full stop. The setting ends at a blank line after a full stop,
unless the line is under 60 characters. It is wrong for a clause of several paragraphs, so the page offers it only where the models continue her words.

## The page's defaults

`examples/endings.py` asks a running cluster for clauses under 12 headings, at temperature 0.7. A draft loops if some six words come three times. "Short" is the share of
seven short words such as "the" and "of", which a heavy penalty drives out; the held-out documents have 23%. The adapters are two of `examples/fine_tune.py`, 40 steps on SmolLM2-135M-Instruct.
Each cell is drafts that end / that loop / short words. The decoding was that of 64e90da.

| Frequency | Adapters, instruction (24 drafts, 300 tokens) | Adapters, heading (24) | Three stand-ins (48, 480 tokens) | The same at 0.4 | The same at 0.7, stopping at the clause's end |
| --- | --- | --- | --- | --- | --- |
| 0 | 21 / 5 / 18% | 19 / 4 / 22% | 11 / 1 / 24% | 4 / 5 / 24% | 48 / 0 / 24% |
| 0.1 | 24 / 1 / 25% | 20 / 2 / 22% | 10 / 0 / 22% | 14 / 2 / 22% | 48 / 0 / 24% |
| **0.2** | 24 / 1 / 26% | 22 / 0 / 21% | 11 / 0 / 21% | 8 / 2 / 21% | 48 / 0 / 23% |
| 0.4 | 24 / 0 / 24% | 21 / 0 / 18% | 17 / 0 / 18% | 13 / 2 / 18% | 46 / 0 / 21% |
| 0.8 | 24 / 0 / 23% | 23 / 0 / 17% | not run | not run | 37 / 0 / 16% |
| 0, with presence 0.6 | 24 / 0 / 25% | 21 / 2 / 20% | not run | not run | 48 / 0 / 23% |

0.2 takes the adapters' loops from 9 in 48 to 1, and from 0.4 on the prose loses its short words. Penalties do little to make the stand-ins end, and stopping at the clause's end does it all,
so that is ticked by default. The samples are small: they tell 0.2 from 0 and from 0.8, but not from 0.1 or 0.3. A frequency penalty grows with the draft, and we did not measure beyond 480 tokens.
A revision gets none, since it should copy. The API's default stays 0, so that a body means what it did.

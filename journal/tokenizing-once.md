# A contract is tokenized once

**Problem.** A second request on 128,000 tokens took 902 ms in the gateway, about as long as the first (`b5b56aa`, `tests/gateway/lengths.py`).
The tokens must be exactly those of the whole text, or replays and audits fail.

| Option | Verdict |
| --- | --- |
| Cache whole prompts | Not built. Her last words always differ |
| Keep her last prompt, and tokenize again from a little before the change | Not built. No margin is provably enough, and an early edit saves nothing |
| Cut at line ends | Not built. Tokens such as `.\n\n` span them |
| **Cut between a letter and a space, if no token has that letter before a space** | Chosen, in `58f1114` |

BPE cannot merge across such a cut. Each later stretch is tokenized behind a dummy word, since some tokenizers add a space at the start.
Unigram models are not cut, because their ties depend on a running sum. Nor is a tokenizer that fails a probe, or whose added tokens can swallow such a space.
Besides the seeded test, 263,000 characters of real contracts gave the same tokens, cut every 2,000 characters and every 10, with Mistral's, SmolLM2's and GPT-2's tokenizers.
The second time took 6 to 14 ms against 160 to 200. The first time costs the two Hugging Face tokenizers about half as much again.

What is left is spread thinly. On 100,000 tokens of real passages, with a load average of 26, a repeat took 66 ms over HTTP, and 0.17 to 0.22 s masked.
A wholly new last sentence adds about 0.3 s of masking. In a typical repeat the event loop was held for under 30 ms at a time.

- Searching only a text's rare characters in `tidy`, and a quicker `decode`, took a repeat from 100 to 78 ms of processor time.
- The cache first held arrays of 4 bytes a token. Turning those into shared `int` objects cost 15 ms for each text, so it now holds the objects.

## How many words to cut

The page scaled her words by the excess share of tokens. That is wrong when the passage that she cuts is plainer than the average, when placeholders
lengthen the text, and when `max_tokens` then lacks room. A tester, a model, was refused four times. The gateway now gives the most words that any run
of the excess tokens spells, in the masked text. That needs the masked text, so a text of up to twice the limit is masked before it is refused. The work is cached for her next try.
Tokenizing stops 200,000 tokens past the limit, so 4 MB are refused in 0.25 s.

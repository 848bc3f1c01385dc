# Making masking cheap

The page masks by default, and no benchmark did. With `bench --mask` (8ec7455d), `peak` collapsed: one gateway found the names in 6 prompts a second, where 23 arrive, and the median session got no token.
The targets were 0.08 s of CPU for a prompt of `peak` (aim 0.03), and 90% of the unmasked slowest 1% (aim 97%). **Neither was shown to be met.** A prompt costs about a third of what it did, and more names are found.
cece7b1b and 33dbdd29 have the design. The first one's subject says five times, which compared runs under different loads.

## Where the time went, and the limit

A prompt has 2,200 characters. The model read 472 tokens of it, with padding, in 0.30 s. The rules took 0.03 s, under the gateway's interpreter lock.
BERT-base needs 85 million multiply-adds a token. Our best bare loop did 340 billion a second on a shared Zen 5 core with VNNI, the instruction for 8-bit sums: 4,000 tokens/s.
AVX2 has two multiplying steps for each 32, so at 2.6 GHz its limit is 980 tokens/s, and half of that on a shared core.
So no runtime reaches 0.08 s on the whole text. At today's 151 tokens the limits are 0.04 s with VNNI, and 0.15 to 0.3 s without.

## Each change by itself

These ran on that Zen 5 at a load of 45 to 105 on 32 cores, where CPU times swing by a third. Speeds in one row were taken in turn.

| Change | Before | After |
| --- | --- | --- |
| One unpadded batch for all of a job's passages, on the firms' kernels: tokens/s for 4 runs of 12 tokens | 1,345 | 1,872 |
| The same, for 16 runs; for one run of 128 | 1,905; 1,873 | 2,373; 1,889 |
| A product of its own, with one scale for a column and for 128 inputs: 4 runs; 16 runs | 1,872; 2,373 | 2,449; 2,864 |
| On AVX2, moving a weight's sign to the input, in two pairs of runs | 473; 467 | 595; 718 |
| Excerpts in the first 2,000 characters too: tokens a prompt | 410 | 245 |
| No reading of the trade's words, unless one may be a person's or a firm's | 245 | 187 |
| Nor of inflected words in capitals | 187 | 174 |
| Nor of one ordinary word after an article | 174 | 161 |
| Nor of dictionary words in lower case | 161 | 145 |
| Context may cross a sentence's edge, which finds more first words of names | 147 | 151 |
| Names are judged twice only in a passage with an address, and ligatures are checked once: the rules' time | 22 ms | 16 ms |
| Processes: detection's CPU in the gateway itself | 310 ms | 4 ms |

Huge pages gained nothing, and an even pace of prefetching 3% at most. Batches across requests were not built: speed is level from about 100 tokens, and a prompt has 151.

CTranslate2 is gone. Its padding changed an output's last bits, and its threads do not survive a fork. Now no bit depends on the batch, and kernels compiled for VNNI, plain AVX-512 and AVX2 gave the same bits. ARM was not run.
The mean error in a word's chance, against the full model, fell from 0.0030 to 0.0018.

## Finding as many names

The old passages are signature blocks and instructions, where the rules find nearly everything. So before any tuning I wrote two sets of 30 sentences and 86 names, many of them ordinary words, and held one out (8ca3402b).
The other held-out texts are the 145 old ones, and 504 passages of CUAD, MAUD, ContractNLI and Common Paper's agreements in which a held-out name replaced a role. All labels are model-labelled. In the last set, real names count as other words.

| Option | Tokens | Tuning: names of 1,846; addresses of 95 | Held out: names of 1,758 | Other words hidden, of 62,810 |
| --- | --- | --- | --- | --- |
| Before | 472 | 1,708; 95 | 1,630 | 531 |
| **Chosen** | 151 | 1,761; 94 | 1,655 | 503 |
| Without the new rule below | 151 | 1,702; 94 | 1,618 | 503 |
| Reading everything | 528 | 1,767; 94 | 1,668 | 530 |
| Three words of context | 135 | 1,751; 94 | 1,645 | 489 |
| Two | 116 | 1,741; 94 | 1,637 | 481 |
| Two, and a second look with twelve when unsure | 192 | 1,748; 95 | 1,648 | 505 |
| A passage's excerpts joined in one run | 143 | 1,760; 94 | 1,654 | 476 |
| Only ten of the twelve layers | 151 | 1,754; 94 | 1,640 | 518 |
| Only eight | 151 | 1,759; 90 | 1,641 | 880 |
| DistilBERT, at half the cost a token | 151 | 1,759; 89 | 1,646 | 531 |

a327faad has the rivals. Excerpts alone lose about 13 names, mostly ordinary words that the model was unsure of. One rule wins 37: a word with no article is a party if it stands before "shall" or the like,
or in mid-sentence with the model sure. Before, Alliance and Florence passed for abstract nouns. The held-out sets also showed losses, which I left: "von Arnim" among the old 264, and more misses of three names of several ordinary words.
I saw their scores once before the last threshold, `_DOUBT`, was set for an existing test.

DistilBERT is the next thing to try. It lost 5 of the 95 addresses in tuning and none held out, and the rules were tuned with the larger model.

    .venv/bin/python -m enbanc.lab.study.masking tests/gateway/masking/passages/prose-held-out.json
    .venv/bin/python -m enbanc.lab.study.masking_times

## Processes

One child loads the model and the dictionaries, and forks a searcher whenever one is needed, up to 16. The weights are a mapped file, so a searcher has 25 MB of its own. One that dies costs a retry, and an idle one ends after a minute.
A free searcher goes to the user who has fewest. Jobs of 1,500 characters run side by side, and nothing is cached across users. Gateways share nothing for detection, but more than one was not measured.

| Through HTTP, on four loaded cores of the Zen 5: median seconds | Before | After |
| --- | --- | --- |
| The preview of a prompt of `peak`; the start after it | 0.20; 0.014 | 0.07; 0.012 |
| The same for a contract of 45,000 characters | 2.24; 0.04 | 0.79; 0.04 |
| A start with no preview: a prompt; a contract | Not run | 0.07; 0.84 |

## At full size

A quiet machine with 32 AMD EPYC vCPUs ran every node. Each commit ran three times in turn, with `peak --conditions large-models --warm-up 15 --window 40 --limit 15`, masked and then unmasked with one seed. No token was wrong.

| | 8ec7455d | 0e1a4126 |
| --- | --- | --- |
| CPU for a prompt | 0.84, 0.82, 0.82 s | 0.36, 0.33, 0.29 s |
| Prompts a second, alone | 6, 6, 6 | 39, 42, 46 |
| Slowest 1%, masked | 0, 0, 0 | 5.7, 6.0, 3.9 |
| Slowest 1%, unmasked | 13.6, 13.6, 12.7 | 17.7, 18.1, 18.2 |
| Median, masked | 0, 0, 0 | 16.0, 16.3, 15.4 |
| Median, unmasked | 16.6, 16.1, 16.1 | 20.3, 20.3, 20.7 |
| First token, p99, masked | Refusals | 19, 23, 27 s |

Other changes between those commits raised the unmasked figures. My wrong guess was that this machine had VNNI. I did not record its flags, but compiled for AVX2 the Zen 5 takes the same 0.35 s a prompt.
With the quicker AVX2 product, which came after those runs, it takes 0.29 s. With VNNI it takes 0.09 s, against 0.31 s before, side by side at a load of 100.

The tail is probably the ramp, though I did not measure that. It brings 40 prompts a second, or 13 cores of work, to a machine whose other nodes leave about 7.
Without VNNI, only a much smaller model can reach 0.08 s.

With VNNI there is one pair of full runs, at 042c7685 on 32 otherwise idle cores of the Zen 5, with seed 7401 and the usual 90 s window. No token was wrong.

| | Unmasked | Masked |
| --- | --- | --- |
| Slowest 1%; median | 16.9; 19.7 | 15.5; 19.4 |
| First token, p50; p99 | 0.64 s; 1.5 s | 1.1 s; 3.9 s |
| Cores of the gateway; of its searches | 0.46 | 0.80; 1.29 |

That is 91% of the slowest 1%, and about 0.08 s for each of 20 prompts a second. One pair does not show that the floor of 90% holds.

# A whole contract on the page

**Problem.** A model that played a lawyer, with Word files of 5,000 and 20,000 words, had to open the file again for each clause. While the
firms read it, an idle service said that it was busy. The masking panel was blank while names were found, and obeying "Cut about N words" took four refusals.

## Reading while she types

Only the last of these was built.

| Option | Verdict |
| --- | --- |
| A message that warms the firms, with nothing stored | It needs its own admission, shares, takeover and progress. Sessions have all four |
| A stored "contract" that requests refer to | It would also spare the upload. But it is a new thing to list, back up, retain and delete |
| An ordinary session of one token, a *prefill* | Chosen. Its id starts with `prefill_`, so the schema is as it was, and coordinators know nothing of it |

She cannot delete what no list shows. So a prefill is erased after an hour, when no new session can share its tags, and also with any later session of hers:
"Delete this draft and its prompt" must not leave the contract behind. Erasing it as soon as it ends would be simpler, but a deletion makes the firms drop their caches.

The first plan sent the contract alone. That is not what she approved, since a name in her own words can hide a word of the contract. The page
sends the whole form as it stands, held to the digest of the preview on screen. If the masked contract then changes, the page cancels the prefill and asks again.

## The next clause

| Option | Verdict |
| --- | --- |
| Leave the contract in the form after a start | It would outlive its deleted drafts in the tab, be lost with the tab, and ride along into her next matter |
| Copy it from the earlier draft, with her terms | A word that was hidden only because of her earlier instruction would now go out in clear, in a text that she will not check again |
| Make the earlier draft its `parent` | Right for masking, but the provenance would say that the opening came from that draft |
| `mask_like`: a parent for masking alone | Chosen |

## Staying responsive

Main-thread CPU time in Chromium, in ms, with 100,000 words, 528 terms and 2,019 placeholders. The preview came from a mock. Each but the first is the median
of five, on a 32-core machine at a load of 64.

| | 3ab3e80 | b117cf3 | What did it |
| --- | --- | --- | --- |
| Opening the file, with its first preview | 1,239 | 283 | Both of the below. Unfolding the field costs 352 |
| A key in her own words | 271 | 78 | Layout fell from 122 to 3. With the field unfolded it is 92, so the blocks did nearly all of it |
| A new preview | 680 | 135 | Blocks with `content-visibility`, of which only changed ones are replaced |
| A key in the contract | 307 | 122 | The blocks |

The guess was that the long `textarea` made typing slow. It was the preview. About 50 ms of a key is still script, which copies the form into the
tab's storage and compares it with the last request. Each pause in her typing also uploads the contract again and gets it back, about 0.5 MB each way at the limit.

Polls, checks for deleted drafts and cancellations each fetched the whole session, with the contract two to four times and its token ids. They now ask with `?prompt=0`.

## The trial

Three stand-in firms, the slowest at 200 µs a token, and Word files made of a licence, of CUAD's and MAUD's passages, and of those with more licences.

| Words | Tokens | Of those, read for each clause after the prefill |
| --- | --- | --- |
| 4,991 | 7,765 | 4 to 14 |
| 20,385 | 32,309 | 4 to 15 |
| 80,058, less the 2,620 that its one refusal asked for | 127,254 | 10 |

An exact number from the gateway would not have been enough on the page: she cuts before she has typed her own words, and the preview did not send her length limit.
It now does, and the page adds 200 words while her field is empty.

A draft that she starts during the reading waits at its coordinator, so no firm reported on it and the progress vanished just when she was waiting.
It is now given its prefill's figures, if one coordinator has both (`coordinator/prefix_cache/followers.py`).

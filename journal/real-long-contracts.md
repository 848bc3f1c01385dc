# A contract of 30,000 tokens on real models

**The problem.** Long reads and parking were built on stand-ins, whose times are injected. Nothing showed that they hold for a network's keys and values, or at its speed.

Two firms had two servers each, of one thread, 10 ms away. Their models were SmolLM2-135M-Instruct at 8 and at 4 bits. **Its context of 8,192 was stretched to 32,768**
with YaRN, untrained, so this says nothing of the drafts' quality. The contracts were held-out licences. Other work kept the 32 vCPUs at a load of 20 to 60.

| Requests on one contract, `6c818ac`, 32 tokens each | First token | Tokens that each firm read | Equals the reference |
| --- | --- | --- | --- |
| The first | 910 s | 34,242 and 35,935 | Yes |
| Another instruction | 1.6 s | 6 | Yes |
| A third, with a server killed as it wrote | 1.2 s, and a pause of 1.5 | 7, and 1 on the lost server's twin | Yes |

`enbanc reference` read the contract from nothing for the first. It was patched to keep that cache for the other two. A server peaked at 2.0 GiB, of which one copy of the states is 0.64.

**Parking** (`1bdd184`). With `open_tokens` at 4,000, four contracts of 3,000 tokens were sent together three times: new, again, and with a server killed.
Each server parked a text 158 to 182 times, and all 12 drafts equalled the reference. Once they were read, first tokens took 0.3 to 1.9 s and the longest pause 1.6 s.
While others were still being read, a draft paused for up to 12.9 s.

## What it found

| Fault | Cause | Outcome |
| --- | --- | --- |
| The first draft showed as paused 16 times while it was read, and its estimate said 12 s with 68 left | Passes of up to 256 tokens, at 45 ms each. When passes are of one size, the meter takes their cost for a fixed one: it learnt 0.49 s, with 1.3 ms a token for a true 5 | `3b54b44` bounds a pass by the last one's speed. Not tried again on a real model |
| 14 to 20% of the contract was read twice | The reading moved back and forth between idle twins | Not tried again on a real model |
| Parking a token and bringing it back took 31 µs, where two plain copies take 6 | Keys lie across a page, and each number was moved by itself | 16 µs, by squares of 8 by 8 (`5bea003`). Processor time, 20 turns of 3,000 tokens |

My first guess for the long passes was the rule that a pass reads a 33rd of what is queued. Long texts never come under it.

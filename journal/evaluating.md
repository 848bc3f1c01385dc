# Measuring the blend without measuring a firm

## The problem

An operator who changed a roster could not tell whether the blend had got better. Its loss on held-out text needs each firm's probability
of one given token at each position. But a firm's own loss tells whether it trained on that text, and the operator chooses both the text and the rosters.

## How the scores travel

| Design | Why or why not |
| --- | --- |
| Estimate it from ordinary sessions, by how often seeds pick the true token | No new message, but a token of probability 1 in 1,000 needs thousands of sessions. Not built. |
| A session with a forced text, whose follow-ups name the true token | It gets the engine's failover for nothing. But it adds a second way for a token to join a trunk, in the code that must never be wrong, and sends 96 entries where one will do. Not built. |
| **Messages of their own, beside the engine** (533477d) | One entry a position, and the engine is untouched. It needs its own small retry: another server of the firm, or another coordinator. |

A worker reads 32 tokens after every fourth pass, so that a slow network's sessions do not pause for a passage. Those two numbers were not tuned.

## What would single out a firm

Refusing a roster of one firm is not enough, since weights of 1e12 and 1 are the same thing. So no model may have over 40% of the weight. That admits
three equal firms, and no two.

Our first plan stopped there, on the thought that a firm is a twenty-fourth of the blend and so hardly shows. That was wrong. The blend is a mean of
probabilities, so the one firm that knows a text sets its loss. With 24 stand-ins, leaving out firm 7 raised the loss on the first 4,500 characters of eight documents by:

| Documents | Nats a token |
| --- | --- |
| Firm 7's own | 0.12 to 1.26, median 0.59 |
| Held out | -0.003 to 0.011 |

So one innocent comparison answers the question that no loss was to answer. The options were:

| Option | Why or why not |
| --- | --- |
| Noise as large as one firm's effect | That is 0.6 nats, and rosters worth comparing differ by 0.01. |
| Leave out a firm wherever it stands out | The figure is then quietly not the blend's, a firm with a better model gets no credit, and padding the contract with other text slips under any threshold. |
| Refuse only within one command | Two commands do the same. |
| **Remember each measured roster, and need the consent of a firm that is over 40% of a difference** | A firm that has updated its model usually wants the comparison, and can say so in its settings. The cost: after a firm leaves, the roster cannot be measured until more has changed. |

The list of measured rosters is a run of write-once names in the store, so two gateways cannot each think that theirs was first. A roster is checked only
against those before it. Otherwise a refused or withdrawn comparison would block the older roster too.

The blend is linear in the weights. So a token's exact blended probability under as many rosters as there are firms gives each firm's, and two texts that differ by their
last token give that probability. Rounding alone can be undone by padding the text until it crosses a step. Hence at least 1,000 tokens, and fresh noise of 0.002 nats
a token: at least 2 nats on the sum. Repeating a request averages the noise away, only slowly.

## What is left

Rosters that each differ by three firms can be intersected. An operator can also seat one firm alone and have a lawyer's key continue the contract, with no evaluation at all.
And a coordinator sees each firm's answer, as it can any named token's. Secure aggregation would hide those, but not the blended probability of each token, which is enough
under several rosters.

# A thought is kept apart from the clause (WRONG-97)

**The problem.** A model that tried public bug reports served a tiny thinking model on Qwen3.6's template. Its notes and a stray `</think>` were in `content`, in `enbanc generate` and in the Word file. With `stop: ["\n\n"]` the answer was the thought's first line. On gpt-oss's template the model wrote ".", since the control tokens that open a channel are banned, and `worker check` passed it.

**The rule.** The store keeps tokens, as before, so there is no new schema. `TextStream`, through which the coordinator, the gateways, audits and the reference all turn tokens into text, drops a leading thought before it looks for a stop. So every reader of `text` got the clause with no change of its own: exports, redlines, searches, continuations and earlier responses. Who wants the thought runs a second stream of the same class, which releases only that. Masked names are put back in it by the same code.

A session stores its marks, and whether the prompt opened the thought. Later releases may find marks in other ways without changing a stored text. Earlier sessions have none, and [replay by their rule](whole-conversations.md).

| The prompt | The output |
| --- | --- |
| Ends in the opening mark, as Qwen3.6's and R1's | Is a thought until the closing mark |
| Ends in the closing mark, or in her own words | Is all clause |
| Ends in anything else, as Qwen3's and SmolLM3's | Has a thought only if it starts with a mark |

The marks are those that the template or the tokenizer names, and otherwise `<think>`. The last row holds even for a template that never speaks of thoughts: Phi-4-mini-reasoning's does not, nor would that of a model which a firm taught to think.

| Option | Why not |
| --- | --- |
| Split the text in each route | The coordinator cuts at stop strings, so it must know too. There would be a parser for each route and the page |
| Find the closing token's id | The marks may be several ordinary tokens |
| Store the place where the clause begins | It follows from the tokens, and would need a schema and an audit of its own |
| Serve channels | Their marks are control tokens, so the roster's bans, and with them its id, would change, and each family has its own grammar. An operator can instead end the generation prompt with the answer's channel, and the refusal says so |

**Refusals** come from rendering. If the template writes more before an earlier answer than its generation prompt has, apart from a thought, the models would have to write that themselves. Of TRL 1.16's 118 templates this refuses seven: gpt-oss's, Muse's five and Inkling's. Two of Mistral Large 4's are refused where `[THINK]` is a control token, since they think by default. Gemma 4 is served, but not with its thinking on.

**On a trained model.** One firm served SmolLM3-3B, with its own template, to OpenAI's client. The request had a system and a developer message and `stop: ["\n\n"]`. Of 237 tokens 225 were the thought, and the clause followed the developer's message. Masked, the thought had a blank line that stopped nothing, and the party's name was back in both. With `reasoning_effort: "none"` it wrote 12 tokens. Each is one run.

**Cost.** Feeding four tokens took 1.7 µs before and 1.6 µs after, with no thought or after one, and 9 µs inside a thought (the least of 25 runs, on a busy machine). Checking a short conversation adds about 0.1 ms to its start.

**What else had to change.** The default of 512 tokens would end most thoughts, so where the template lets the models think it is the limit. A revision whose models ended inside their thought had an empty text that counted as whole, and its redline struck her entire clause. The new tests found that.

**Limits.** A stop string among the blanks that open an answer ends the session only once it is clear that no thought follows, a token or two later, with the same text. Marks in mid-clause are text. The penalties count the thought's tokens.

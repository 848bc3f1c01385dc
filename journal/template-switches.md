# A switch takes effect or is refused (WRONG-98, OTHER-68)

**The problem.** `reasoning_effort: "none"` was on the list of values that ask for nothing, whatever the roster. On a thinking template it got 200, and the models thought. `include_reasoning: false` and any `chat_template_kwargs` were accepted likewise. The opposite fault: Microsoft's Agent Framework always sends `include: ["reasoning.encrypted_content"]`, which asks for nothing here, and got 400 at its first call. Only the API could turn thinking off.

**The rule.** The roster's template renders three sample conversations with the variable, without it, and with another value. A variable that changes none is refused. One that says whether to think is judged by the outcome instead: [whether the models then think](thoughts.md) must be what it asked. So `enable_thinking: false` passes on a model that never thinks, and `thinking: false` fails on Qwen3, whose switch has another name. The renderings are cached by their variables.

`"none"` tries no variable, and then the three names that templates use, and keeps the first that turns thinking off. The session stores that variable and not the effort, so another seed, an audit and a replay needed no change. `include_reasoning` is stored with the session, since a batch's results and a resumed stream are made later.

| Option | Why not |
| --- | --- |
| Map `"none"` to `enable_thinking: false` | DeepSeek-V3.1's switch is `thinking`, Mistral's is the effort, and R1 has none |
| Accept the variables that Jinja says the template reads | It also lists locals, such as SmolLM3's `reasoning_mode`. And GLM-5.3 reads `reasoning_effort`, but takes "medium" for "max" |
| Close the thought ourselves where there is no switch | That is a prompt on which the models were not trained, and nothing could show that it works |
| Take any other effort for "think" | "low" would be accepted and ignored again |

**On real templates.** Of the 118 in TRL 1.16, without those for training, 13 are refused outright. 59 do not think by default, 24 think and can be told not to, and 22 have thoughts and no switch.

**A cost.** Nine of those 22 only speak of thoughts, and leave it to the model. Some of their models never think, as LFM2.5's instruction-tuned ones, but the template does not tell them from R1's distilled ones, which always do. `"none"` is refused for all nine.

**The page** sends no length limit and no penalty while the models think. Its standard limit of 480 tokens would end most thoughts, and the penalty would count the thought's words against the clause.

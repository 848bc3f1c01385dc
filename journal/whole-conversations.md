# Every message reaches the models (WRONG-96)

**The problem.** A model that tried public bug reports sent `instructions` and a developer message. On gpt-oss's template the answer was 200, with 305 prompt tokens whether the second was there or not. On Qwen3.6's it was a 400 about a misplaced system message, which the caller had never sent. Only the assistant's last message was checked.

The templates in TRL 1.16 (`trl/chat_templates`) show how common this is. Gemma's and one of Mistral's take no system message. Those of Cohere, Gemma 3, Mistral, gpt-oss, Qwen3.5 and later, Qwen3-VL and SmolLM3 drop or refuse one in mid-conversation.

**The rule.** Each request's conversation is rendered once more, with a secret tag at each end of each message. If a tag is missing or the template refuses, the system messages are arranged anew, and the first arrangement that is whole wins:

1. As given.
2. The leading system messages as one, and each later one joined to the user's message beside it.
3. All of them joined to the user's.

If none is whole, the request is refused, and the error names the message. `worker check` and a new roster try one plain instruction.

| Option | Why not |
| --- | --- |
| Always join the system messages | It changes the tokens, and so the text, under templates that were right. It also says nothing of other losses, such as a template that keeps only the last turns |
| Move later system messages to the front | A last system message would leave the assistant's last, which is then continued and not answered. It also spoils the prefix cache |
| Look for each message's words in the prompt | A short or repeated message is found elsewhere. SmolLM3 takes `/no_think` out of a system message, and would be refused |
| Probe once, when the roster is made | Losses depend on the words: a template may cut a message at `</think>`, or at a length |

**Replays.** Joining changes some prompts, so conversations got decoding rule 4. A stored session has an earlier rule, under which its audit and `enbanc reference` give the template its messages as they are. The manual already told callers to send `rule`, so no new field was needed. The stored messages stay apart, since masking and `previous_response_id` go by them.

**Limits.** A template that drops only the middle of a message is not noticed. It may drop an earlier answer's thought, as its models were trained.

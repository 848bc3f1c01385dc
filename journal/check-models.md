# Neighbours of the fixes to thoughts, votes and disputes (WRONG-94, WRONG-96 to 98, LEAK-96)

The tester was a model that wrote none of those fixes. It ran two clusters of two firms with weights 1 and 2, one on SQLite and one on PostgreSQL with two coordinators. Both served a tiny trained model whose template opens a thought and drops a second system message.

## Fixed

Each has a test that failed first.

| What happened | Cause, and the rule now | Test |
| --- | --- | --- |
| A masked conversation went on unmasked if the client passed back a response's reasoning item without its message. That item is first in `output`, where the message was | The item was dropped unread. Its id now names the session, as a message's does | `test_a_reasoning_item_alone_keeps_its_conversation_masked` |
| With `include_reasoning: false`, an OpenAI stream wrote no byte until the clause began. At 23 tokens/s a thought of 1,400 tokens outlasts a proxy's minute | Each commit put the heartbeat off. One that releases no words no longer does | `test_a_stream_is_not_silent_during_a_hidden_thought` |
| After the operator's trust, a server whose dispute had 30 numbers was still out at the next reading. A dispute that was deleted unsettled counted as settled, and the server was seated | "Settled" was read off the tenure, which lists the last eight, open or not. Every coordinator that finds a dispute gives it a number. It is now read from the dispute's own record | `test_trust_ends_a_dispute_at_once_however_many_coordinators_found_it`, `test_a_dispute_that_is_gone_from_the_store_unsettled_is_saved_again` |

A wrong first try at the third asked the store after the tenures had been applied. A spent process then ended before it heard that its dispute was settled.

## A small top_p

Clients send a `top_p` of 0.1 to 0.3 to keep to the likeliest words. [The vote](firms-scores.md) comes from each firm cutting its own row, and a temperature, which acts on the blend, needs no cut.
These are mean total variations over 300 held-out positions, for three stand-ins of weights 4, 1 and 1. Each range covers a `top_p` *p* of 0.1, 0.2 and 0.3 at a temperature *T* of 0.7 and 1.

| Served as | From what 15a38c7f served | From what OpenAI means by it |
| --- | --- | --- |
| As in 15a38c7f | 0 | 0.09 to 0.19 |
| `top_p` 0.5 at *T* | 0.14 to 0.32 | 0.23 to 0.39 |
| `top_p` 0.5 at 2*pT* | 0.10 to 0.14 | 0.09 to 0.18 |
| `top_p` 1 at 2*pT* | 0.11 to 0.17 | 0.09 to 0.20 |
| **`top_p` 1 at *pT*** | 0.13 to 0.16 | 0.05 to 0.15 |
| Temperature 0 | 0.15 to 0.29 | 0.01 to 0.26 |

`1af725ad` served the marked row on OpenAI's routes, unless the request had a `seed`. It cuts no row, so it tells her nothing that she could not ask for anyway, and it kept such clients working.
We took it out again. A field takes effect or is refused, and this one silently became another setting, for only some rosters and only without a seed. The refusal names the cure, and the manual gives the marked row's rule.

A narrower refusal, only where some firm's weight is shared by no other, was not built: it would help only rosters in tiers.

## What held

- **Faults.** On both stores, all coordinators were killed in mid-thought and at the closing mark, and the gateway just before it. Each time six sessions, two of them masked, resumed to the right thought and clause.
- **Seams,** on PostgreSQL. Nine sessions were resumed after every token, 461 streams in all, and as responses after every third event. `max_tokens` fell in the thought, inside a character, inside a placeholder, on the mark and on the blanks after it. Stop strings that the thought also held ended only the clause.
- **Readers.** `enbanc reference` gave the same tokens for 59 sessions, and the same text and thought for the unmasked ones. Word exports, searches, batches and `enbanc generate` had no thought in the clause. 18 audits were run, and none failed.
- **Sessions of 15a38c7f.** Ten kept their text, passed their audits and replayed in the reference. Eight replayed through the gateway, and the two votes got the documented 400. A response had the same numbered events, and a session that was open at the upgrade ended under its own rule.
- **An explicit `rule`** of 1 gives the old behaviour, as a replay must: a lost message, an ignored switch, a thought in the text. Masking and the refusal of votes still apply. docs/api.md now says so where it tells of `rule`.
- **Both plain reconstructions** work for a lawyer with a `k` of 2 or more. Her key gets no dropped mass from `/metrics`, and 403 from the status and evaluations.

## The changed fault tests

Each was read beside its version in 15a38c7f.

| Test | Verdict |
| --- | --- |
| `test_a_dispute_outlives_coordinators_that_die_in_an_outage` | As strict. It has the same faults, and still counts seats until a coordinator has answered the server. It also checks that the other dispute is kept |
| `test_a_server_hears_at_once_of_its_twins_dispute_and_then_that_it_is_settled` | Stricter. The accusation must now come before the store is written |
| `test_a_twin_that_keeps_failing_cannot_keep_a_text_from_being_read` | As strict. It still demands 60, 120 and 240 s while a text waits. It sets the handle by hand, but a real one follows from the session's id, and so outlasts a change of coordinator |

## Not fixed

The first and the batch's remark were run. The rest was read in the code or computed.

- If the assistant's message ends in a closing mark, the blanks after it are the clause's start. With `stop: ["\n\n"]` the clause is empty, as in 15a38c7f.
- The page's "Try another seed" and "Edit and continue" pass on a draft's `top_p` and `k`, and the first its `chat_template_kwargs` too. If a program started the draft with values that are now refused, she gets the refusal, and has no field to change. She can copy the text into a new draft.
- If `include_reasoning: false` and the thought is cut off, the page does not say that the models had not finished thinking. Nor does `enbanc batch`, whose remark was only "cut off".
- `renormalize` with a `k` of 2 leaves some of LEAK-96. Where a firm's two best tokens are no other firm's, their shares add up to its weight and give their ratio. That was so at 4% of the 300 positions. A vote among equal weights, before and after a firm leaves, also names its best token. docs/security.md now states both.

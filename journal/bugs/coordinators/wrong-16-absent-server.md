# Sessions failed because the server that could serve them was away

**Found by.** The core and leads testers, both models.

**How it showed.** A firm had caps of 128 and 4. A restart of the generous server, or of the coordinator, failed sessions for good.

**Cause.** The engine weighed only the servers that were connected at that instant. For the same reason, one server's failure on a text was its firm's last word.

**Fix.** The store keeps each server's cap and models until the operator forgets the server. The engine notes the highest cap that was connected at each of a firm's answers.
If a root was answered below the highest known, its session rests and names that firm, and an audit says `firm_absent`. That also covers a server that returns between the last answer and the verdict.
A model's failure now counts only once every server with the highest cap has failed at that position.

Counting absent servers as twins that outrank the present ones was rejected: it would pause sessions that the lower cap can prove.

**Test.** `test_no_session_fails_while_a_server_that_could_prove_its_token_is_away`, `test_nor_does_one_fail_whenever_the_generous_server_returns` and `test_a_session_that_one_server_fails_on_goes_to_another`.
The last was seen to fail without the fix.

**Cost.** If such a server is gone for good, those sessions wait until `enbanc status --forget`. Each has its text read again every 5 s meanwhile.

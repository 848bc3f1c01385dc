# LEAK-28: doubt counted as "not masked"

**Found by** two testers (models).

**How it showed.** A masked answer went out in clear when it came back with its id in a chat, with its `resp_` id, or after its deletion. So did any turn with no `mask` in a matter that had Hides.

**Cause.** Only `msg_` ids in responses counted, a deleted session was taken for an unmasked one, and a matter was read only once a request was known to be masked.

**Fix.** Every id of our own shape on an answer is a source, and one that cannot be read gives 404. `Context.masked` decides for an absent `mask`, from the sources and from all the scopes.

**Tests.** `test_any_id_that_comes_back_is_a_source` and `test_no_mask_means_true_where_a_matter_has_something_to_hide`.

**Cost.** A request with a matter and no `mask` makes one more read, and such lines of a batch start one at a time. A program's own ids of 24 or 40 hex digits are refused on the assistant's messages: after a restore, nothing tells them from a lost session's.

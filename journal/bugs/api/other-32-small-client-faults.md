# OTHER-32: four small faults that clients met

**Found.** Testers (models) found a masked request silent for 91 s, one file name for all of a batch's exports, 404 when paging past a deleted file, and an upload refused for semicolons in its name.

**Cause.** Padding counted from the saving of the sessions. The name used only the digits of the input file. A deleted file had no place in the list. aiohttp splits a header at quoted semicolons, and warns with its text.

**Fix.** Padding counts from the request's arrival and runs while it is drawn up, for streams too. One middleware puts any reply after it. An export's name also has the digits that end a batch's id. A file's tombstone keeps its rank. The standard library parses the header, and aiohttp's warning is off.

**Tests.** `test_a_request_is_kept_alive_while_it_is_drawn_up_and_may_still_be_refused`, `tests/gateway/batches/test_names_and_lists.py`.

**Cost.** A refusal that comes after 45 s has status 200, or breaks the connection. A request that still waits for its user's turn is not padded, since its body is unread.

# LOSS-41: a takeover failed lines that had started

**Found.** A tester (a model) stopped a gateway and deleted a batch's input. Finished and running lines went to the error file with no `custom_id`.

**Cause.** Only the runner's memory knew that a line had started. Its successor read the input again, and refused each erased line.

**Fix.** A request is now one transaction: `Sessions.create` saves all its sessions, and for a line a row of `batch_results` marked `open`. The input is read only for lines with no row, and the first final result replaces the open one. The row needs no new schema, and is checked, backed up and erased as results are. A line that 0.4.0 started has no row, so the runner still looks for sessions before it starts one.

**Tests.** `test_lines_that_finish_between_two_gateways_outlast_their_input`, `test_a_gateway_may_stop_at_any_write_though_the_roster_changes_and_the_input_goes`.

**Cost.** Each line's row is written twice. A request with many prompts is one write of up to several MB, though of a fixed number of statements. A line that 0.4.0 started is still failed if its input is erased before the new runner reaches it.

# STOP-35: a store node outlived SIGTERM (partly open)

**Found by** a model, once, on an overloaded machine. [The cause was never traced](bug-stop-new-store-node-outlives-sigterm.md). PostgreSQL and Patroni ran on, as they would if a task had swallowed its cancellation.

**Fix.** A stopping node cancels its remaining tasks again every 2 s. After 45 s a thread ends the process, and the tether ends its programs.

**Test.** `test_a_node_ends_after_sigterm_whatever_holds_it` plants a task that swallows a cancellation, and one that blocks the event loop. The original hang was not reproduced.

**Cost.** A stop that is cut short counts as a crash.

**Open, and not attempted.** Another client's savepoints or very large records, and cuts behind a relay to your own PostgreSQL. The election that once took over 40 s was not reproduced.

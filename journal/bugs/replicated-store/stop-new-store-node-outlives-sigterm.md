# A store node could outlive SIGTERM

**Found by** a model, as a lead. Two causes were found by reading and shown in tests of their own. Neither was shown on a whole node.

| Cause | Fix |
| --- | --- |
| A check of the pages that was cancelled rolled its transaction back. If the connection was lost, that error replaced the cancellation, and the inspector checked again for ever. | It rolls back only after an error of PostgreSQL's. |
| A task group that is failing drops a cancellation. A node that was stopped as one of its programs failed started afresh. | The loop also looks at the event that stops the node. |

**Test.** Both tests in `tests/replica/test_stopping.py` failed without the fix.

**Cost.** None.

**Tried and dropped.** Asking the task whether it is being cancelled was only considered: before Python 3.13, a task group whose child fails can leave that count raised.

**Seen since, and not mended.** With about 100 runnable processes on six cores, a standby in `test_clients_follow_as_every_node_is_replaced` still ran five minutes after SIGTERM. Its relay had closed, but its PostgreSQL and Patroni ran on. The cause is untraced.
Five of `test_members.py`'s seven tests failed in that run, for want of a timely answer, and the other two were interrupted. All seven passed with less load.

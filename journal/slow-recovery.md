# No time limit on a recovery that is working

**Problem.** After a crash PostgreSQL flushes over a thousand files in turn. A standby that had not opened in 5 s was taken to need a primary's log, and was stopped for Patroni to start.
[So it flushed them all again](quick-repair.md#what-remains). Two more limits could interrupt that: 10 s in an election, and 300 s under a primary. The last led to a new copy, which starts in the same way.

| Option | Verdict |
| --- | --- |
| Longer limits | Some disk is slower, and a node that does lack log waits longer |
| `recovery_init_sync_method = syncfs` | Not tried. It waits for all other writers to that file system, hides errors before Linux 5.8, and leaves the limits to cut off a slow replay. The tests' slow disk does not delay that call, so it would only have seemed free |
| Read PostgreSQL's log for its wait | The log would have to pass through the node |
| **Count only the time in which recovery is idle** | Chosen, for all three limits |

The startup process is working while its title names no file of log yet, or while the kernel shows it running or waiting for the disk.

`test_slow_disk.py` restarts a killed standby with 10 ms for each flush. PostgreSQL used to start twice and open after 28 s. It now starts once and opens after 18 s. Each is one trial, at a load average near 60.
The first version of that test passed without the change, because the restarted node had lost its slow disk.
The other two limits were not tried on a slow disk. The one pass still costs a flush for each file.

# Admission by costs

The gate took the output that it had allowed for the most that was possible, and then experimented on lawyers to undo that (STOP-41, WRONG-78, WRONG-89).
It now computes a cell's seats from what the servers measure of themselves: [the rule](../docs/overload.md#who-starts).

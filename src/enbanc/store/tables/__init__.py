"""Each kind of row, and the statements that read and write it."""

"""Each node's backups and log, and bringing lost rows back from them. See journal/archive.md."""

"""The firms' connections, and which of their servers may be used."""

"""The only truth: sessions, tokens, provenance, rosters, users, ownership."""

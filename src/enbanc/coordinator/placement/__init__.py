"""Which server holds which session, and which of its drafts. Nothing here can change a token."""

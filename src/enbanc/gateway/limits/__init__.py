"""Who may start a session, each user's share of this gateway, and the bounds on what it holds."""

"""What a firm can see of its own server. Nothing here names another firm, a user or a session."""

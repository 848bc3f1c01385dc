"""What each node says of itself, and what is wrong with it."""

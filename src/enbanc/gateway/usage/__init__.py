"""Each firm's usage: recording it, and the route that reports it."""

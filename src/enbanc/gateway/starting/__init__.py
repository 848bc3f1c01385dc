"""From a request to a durable session."""

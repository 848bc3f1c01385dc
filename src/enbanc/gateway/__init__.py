"""HTTP, streams, keys and the page."""

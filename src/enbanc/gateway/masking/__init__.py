"""Keeps clients' names, addresses and amounts from the firms. docs/masking.md describes it."""

"""Finds damage in a node's database."""

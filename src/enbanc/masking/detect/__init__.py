"""Finds the names, addresses, numbers and amounts in a passage."""

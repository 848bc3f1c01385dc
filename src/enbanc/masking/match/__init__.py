"""Finds the spellings of known terms, and hides them."""

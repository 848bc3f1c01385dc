"""Finds lost rows, and brings them back."""

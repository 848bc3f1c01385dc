"""Finds names in a text, and replaces them with placeholders. It keeps nothing of any user."""

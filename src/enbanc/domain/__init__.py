"""Rosters, session settings, tokenizers and text."""

"""Drafts, collects scores, blends and commits."""

"""Loads a coordinator's drafter, and keeps its process running."""

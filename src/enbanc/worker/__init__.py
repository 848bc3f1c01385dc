"""Serves one firm's model to every coordinator."""

"""Frames, transport and identities."""

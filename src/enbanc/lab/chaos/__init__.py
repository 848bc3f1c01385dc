"""Faults under load, and a check of everything that clients were told meanwhile."""

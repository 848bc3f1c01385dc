"""Backups, restores and moves."""

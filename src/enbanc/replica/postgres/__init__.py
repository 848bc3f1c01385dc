"""Runs PostgreSQL and Patroni, and looks after their folder."""

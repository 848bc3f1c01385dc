"""Audits and evaluations, which ask the firms about texts that exist."""

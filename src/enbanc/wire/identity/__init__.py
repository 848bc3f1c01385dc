"""Certificates, and the authority that issues them."""

"""Admission by work, and the durable queue. journal/overload.md has the reasons and the figures."""

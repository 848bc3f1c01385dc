"""Admission by costs, and the durable queue. journal/admission-by-costs.md has the reasons and figures."""

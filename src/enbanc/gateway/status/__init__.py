"""The operator's report, behind the status page and `enbanc status`."""

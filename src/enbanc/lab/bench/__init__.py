"""Benchmarks: a workload is played against a cluster, measured, and checked against the reference."""

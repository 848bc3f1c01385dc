"""Cheap nodes, with which one machine can show one part of a cluster at the size of a much larger one."""
